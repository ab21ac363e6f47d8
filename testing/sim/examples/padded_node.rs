//! Stands in for the `listcast` executable, to measure real nodes with the directory of the reference fleet.
//!
//! `listcast bench --executable target/release/examples/padded_node` runs it. It passes its arguments to
//! `target/release/listcast`. After `init`, it adds 150,000 peers that have joined and exited to the new cluster. The
//! controllers keep those for ten minutes, and nobody sends to them. The variable `PADDING_COUNT` sets another number.

use anyhow::{Context, Result, ensure};
use listcast_controller::{Controller, ControllerOptions};
use listcast_directory::Directory;
use listcast_directory::control::{AdmissionRequest, Sender, ToController};
use listcast_storage::{FileStorage, FileStorageOptions};
use listcast_transport::Identity;
use listcast_wire::{PeerId, Time};
use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::Command;
use std::time::Duration;

const DEFAULT_PEER_COUNT: usize = 150_000;
const PEERS_PER_BATCH: usize = 1000;
const POLL_INTERVAL: Duration = Duration::from_millis(1);
/// No socket has port 0.
const ADDRESS: SocketAddr = SocketAddr::new(IpAddr::V4(Ipv4Addr::LOCALHOST), 0);

fn main() -> Result<()> {
    let arguments: Vec<_> = std::env::args().skip(1).collect();
    let mut command = Command::new(std::env::current_exe()?.with_file_name("../listcast"));
    command.args(&arguments);
    match &arguments.iter().map(String::as_str).collect::<Vec<_>>()[..] {
        ["init", "--data-dir", data_directory, ..] => {
            ensure!(command.status()?.success(), "`listcast init` failed");
            let peer_count = std::env::var("PADDING_COUNT").map_or(Ok(DEFAULT_PEER_COUNT), |text| text.parse());
            add_exited_peers(&mut open_controller(Path::new(data_directory))?, peer_count.context("PADDING_COUNT")?);
            Ok(())
        }
        _ => Err(command.exec()).context("cannot run target/release/listcast"),
    }
}

fn open_controller(data_directory: &Path) -> Result<Controller> {
    let identity_text = std::fs::read_to_string(data_directory.join("identity.key"))?;
    let seed = hex::FromHex::from_hex(identity_text.split_whitespace().next().context("identity.key is empty")?)?;
    let options = ControllerOptions {
        peer_id: Identity::from_seed(seed).peer_id(),
        exchange_key: rand::random(),
        address: ADDRESS,
        seeds: Vec::new(),
        expected_cluster_id: None,
        successor_id: None,
        random_seed: 0,
    };
    let storage = FileStorage::open(data_directory.join("controller"), FileStorageOptions::default())?;
    Ok(Controller::open(Time(0), options, Box::new(storage))?)
}

fn add_exited_peers(controller: &mut Controller, peer_count: usize) {
    let create_sender =
        |_| Sender { peer_id: PeerId(rand::random()), exchange_key: rand::random(), address: ADDRESS, endpoint: None };
    let admission = ToController::Admit(AdmissionRequest {
        nonce: 0,
        address: ADDRESS,
        site: "padding".into(),
        host: "padding".into(),
        is_storage: false,
        expected_cluster_id: None,
        replaced_incarnation: None,
        has_directory: true,
        position: None,
        inherited_removals: None,
        inherited_directory: None,
        release: listcast_directory::Release::CURRENT,
        lease: None,
    });
    let mut now = wait_for_live_peers(controller, Time(0), 0);
    for _ in 0..peer_count.div_ceil(PEERS_PER_BATCH) {
        let senders: Vec<_> = (0..PEERS_PER_BATCH).map(create_sender).collect();
        for (request, live_count) in [(&admission, PEERS_PER_BATCH), (&ToController::Exit, 0)] {
            senders.iter().for_each(|&sender| controller.handle_request(now, None, sender, request.clone()));
            now = wait_for_live_peers(controller, now, live_count);
        }
    }
}

/// Runs `controller` until it leads and has committed `live_count` live peers. Returns its time then.
fn wait_for_live_peers(controller: &mut Controller, mut now: Time, live_count: usize) -> Time {
    while !controller.is_leader() || controller.get_directory().map(Directory::live_peer_count) != Some(live_count) {
        std::thread::sleep(POLL_INTERVAL);
        now = now + POLL_INTERVAL;
        controller.flush(now);
        while controller.poll_output().is_some() {}
    }
    now
}
