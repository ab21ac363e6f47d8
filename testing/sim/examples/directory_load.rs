//! Gives a small cluster of real nodes the directory changes of a large fleet. See `journal/directory-at-scale.md`.
//!
//! Each virtual peer makes a handshake with the controllers' leader, is admitted, and exits at once. The controllers
//! keep it for ten minutes. A peer number that has been used before causes a restart instead of a new record.

use anyhow::{Result, bail};
use clap::Parser;
use listcast_directory::control::{AdmissionRequest, FromController, ToController};
use listcast_transport::{ClusterSecret, Destination, Identity, Transport};
use listcast_wire::{Lane, Time, decode, encode};
use std::net::{Ipv4Addr, SocketAddr, UdpSocket};
use std::path::PathBuf;
use std::sync::atomic::{AtomicU32, Ordering};
use std::time::{Duration, Instant};

/// The channel tags of `listcast-peer`.
const TO_CONTROLLER_TAG: u8 = 1;
const FROM_CONTROLLER_TAG: u8 = 2;
const THREAD_COUNT: usize = 256;
const POLL_INTERVAL: Duration = Duration::from_millis(50);
const PEER_TIMEOUT: Duration = Duration::from_secs(5);

#[derive(Parser)]
struct Arguments {
    /// The address of any node of the cluster.
    #[arg(long)]
    seed: SocketAddr,
    #[arg(long)]
    secret_file: PathBuf,
    /// The number of virtual peers.
    #[arg(long)]
    peer_count: u32,
    /// The admissions per second. As many departures follow.
    #[arg(long)]
    rate: f64,
}

fn main() -> Result<()> {
    let arguments = Arguments::parse();
    let secret = std::fs::read(&arguments.secret_file)?;
    let (start_time, next_number, failure_count) = (Instant::now(), AtomicU32::new(0), AtomicU32::new(0));
    let run_peers = || {
        let mut leader = arguments.seed;
        let numbers = std::iter::repeat_with(|| next_number.fetch_add(1, Ordering::Relaxed));
        for number in numbers.take_while(|&number| number < arguments.peer_count) {
            let due_time = Duration::from_secs_f64(f64::from(number) / arguments.rate);
            std::thread::sleep(due_time.saturating_sub(start_time.elapsed()));
            let result = admit_and_exit(number, secret.trim_ascii(), &mut leader);
            failure_count.fetch_add(result.is_err().into(), Ordering::Relaxed);
        }
    };
    std::thread::scope(|scope| (0..THREAD_COUNT).for_each(|_| drop(scope.spawn(run_peers))));
    println!("{} peers in {:.1?}, of which {failure_count:?} failed", arguments.peer_count, start_time.elapsed());
    Ok(())
}

fn admit_and_exit(number: u32, secret: &[u8], leader: &mut SocketAddr) -> Result<()> {
    let identity = Identity::from_seed(std::array::from_fn(|index| number.to_le_bytes()[index % 4]));
    let mut transport = Transport::new(identity, ClusterSecret::from_bytes(secret), rand::random());
    let socket = UdpSocket::bind((Ipv4Addr::UNSPECIFIED, 0))?;
    socket.set_read_timeout(Some(POLL_INTERVAL))?;
    let create_request = |replaced_incarnation| {
        ToController::Admit(AdmissionRequest {
            nonce: 0,
            // No socket has port 0.
            address: (Ipv4Addr::LOCALHOST, 0).into(),
            site: "load".into(),
            host: "load".into(),
            is_storage: false,
            expected_cluster_id: None,
            replaced_incarnation,
            has_directory: true,
            position: None,
            inherited_removals: None,
            inherited_directory: None,
            release: listcast_directory::Release::CURRENT,
            lease: None,
        })
    };
    let (start_time, mut buffer, mut request, mut is_request_due) =
        (Instant::now(), Vec::new(), create_request(None), true);
    while start_time.elapsed() < PEER_TIMEOUT {
        let now = Time(0) + start_time.elapsed();
        if std::mem::take(&mut is_request_due) {
            let frame = encode(&(TO_CONTROLLER_TAG, minicbor::to_vec(&request)?));
            transport.send_frame(now, None, Destination::Address(*leader), Lane::Control, frame)?;
        }
        transport.handle_timeout(now, None);
        send_datagrams(&mut transport, now, &socket)?;
        buffer.resize(1 << 16, 0);
        let Ok((length, from)) = socket.recv_from(&mut buffer) else { continue };
        let received = transport.handle_datagram(Time(0) + start_time.elapsed(), None, from, &mut buffer[..length]);
        for frame in received.into_iter().flat_map(|received| received.frames) {
            let Ok((FROM_CONTROLLER_TAG, answer)) = decode(&frame) else { continue };
            match minicbor::decode(answer)? {
                FromController::Redirect { leader: Some(address), .. } => *leader = address,
                FromController::AdmissionConflict { current_incarnation, .. } => {
                    request = create_request(Some(current_incarnation));
                }
                FromController::Admitted { .. } => request = ToController::Exit,
                // The later time sends the delayed acknowledgment.
                FromController::ExitConfirmed => {
                    transport.handle_timeout(now + 2 * POLL_INTERVAL, None);
                    return send_datagrams(&mut transport, now + 2 * POLL_INTERVAL, &socket);
                }
                _ => continue,
            }
            is_request_due = true;
        }
    }
    bail!("no answer from {leader} within {PEER_TIMEOUT:?}")
}

fn send_datagrams(transport: &mut Transport, now: Time, socket: &UdpSocket) -> Result<()> {
    let mut buffer = Vec::new();
    while let Some(transmit) = transport.poll_transmit(now, None, &mut buffer) {
        for datagram in buffer.chunks(transmit.segment_size.unwrap_or(usize::MAX)) {
            socket.send_to(datagram, transmit.destination)?;
        }
        buffer.clear();
    }
    Ok(())
}
