//! Asks the seeds of a first node whether they already belong to a cluster.

use crate::NodeError;
use crate::address::validate_seeds;
use crate::blocking::lookup_host;
use crate::rotation::Secrets;
use crate::secret::generate_random_bytes;
use bytes::Bytes;
use listcast_transport::{ClusterSecret, Destination, Identity, Transport, TransportEvent};
use listcast_wire::{Lane, Time};
use std::collections::BTreeSet;
use std::io;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};
use std::path::Path;
use std::time::Duration;
use tokio::net::UdpSocket;
use tokio::sync::watch;
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

/// The time for one attempt, without the lookup of a name.
const ANSWER_TIMEOUT: Duration = Duration::from_millis(600);
/// The time for which a check that does not wait for the seeds asks them, and the interval of the other's warnings.
const CHECK_TIMEOUT: Duration = Duration::from_secs(2);

/// What the addresses of one seed have answered. None of them belongs to a cluster.
#[derive(Clone, Copy)]
struct SeedState {
    has_answer: bool,
    /// A name without an address counts as one.
    silent_count: usize,
}

/// Returns a seed that has the secret in `secret_file`, and belongs to a cluster. Each address of a name is asked.
///
/// It gives up on silent addresses after 2 s. With `waits_for_seeds` it continues until one has answered, and at most one
/// is silent, which may be that of the first node itself.
pub async fn find_seed_in_cluster(
    seeds: &[String],
    secret_file: &Path,
    waits_for_seeds: bool,
) -> Result<Option<String>, NodeError> {
    let seeds = validate_seeds(seeds)?;
    // No running node has the secret that `init` will generate.
    if !secret_file.exists() {
        return Ok(None);
    }
    let (secret, mut queries, mut states) =
        (Secrets::read_files(secret_file)?.create_cluster_secret(), JoinSet::new(), Vec::new());
    for seed in seeds {
        let (sender, receiver) = watch::channel(SeedState { has_answer: false, silent_count: 1 });
        queries.spawn(ask_seed(seed, secret.clone(), sender));
        states.push(receiver);
    }
    loop {
        match timeout(CHECK_TIMEOUT, queries.join_next()).await {
            Ok(Some(result)) => {
                if let Some(seed) = result.map_err(|_| NodeError::TaskFailed)?? {
                    return Ok(Some(seed));
                }
            }
            Ok(None) => return Ok(None),
            Err(_) => {
                let silent_count: usize = states.iter().map(|state| state.borrow().silent_count).sum();
                let has_answer = states.iter().any(|state| state.borrow().has_answer);
                if !waits_for_seeds || (has_answer && silent_count <= 1) {
                    return Ok(None);
                }
                tracing::warn!(silent_count, "waiting until a seed has answered, and at most one address is silent");
            }
        }
    }
}

/// Repeats hellos until the addresses of `seed` have answered. Returns it if one belongs to a cluster.
async fn ask_seed(
    seed: String,
    secret: ClusterSecret,
    state: watch::Sender<SeedState>,
) -> Result<Option<String>, NodeError> {
    let mut answered_addresses = BTreeSet::new();
    loop {
        let (addresses, mut hellos) =
            (BTreeSet::from_iter(lookup_host(&seed).await.unwrap_or_default()), JoinSet::new());
        for &address in addresses.difference(&answered_addresses) {
            let identity = Identity::from_seed(generate_random_bytes()?);
            let mut transport = Transport::new(identity, secret.clone(), generate_random_bytes()?);
            // Every cluster has another ID, and refuses the handshake.
            transport.set_cluster_ids(generate_random_bytes()?, None);
            hellos.spawn(async move { (address, timeout(ANSWER_TIMEOUT, exchange_hellos(transport, address)).await) });
        }
        while let Some(result) = hellos.join_next().await {
            match result.map_err(|_| NodeError::TaskFailed)? {
                (_, Ok(Ok(true))) => return Ok(Some(seed)),
                (address, Ok(Ok(false))) => _ = answered_addresses.insert(address),
                (_, Ok(Err(_)) | Err(_)) => {}
            }
        }
        let silent_count = count_silent_addresses(&addresses, &answered_addresses);
        state.send_replace(SeedState { has_answer: !answered_addresses.is_empty(), silent_count });
        if silent_count == 0 {
            return Ok(None);
        }
        sleep(ANSWER_TIMEOUT / 6).await;
    }
}

/// A node may answer under only one IP version, so a version counts only if one of its addresses has answered.
fn count_silent_addresses(addresses: &BTreeSet<SocketAddr>, answered_addresses: &BTreeSet<SocketAddr>) -> usize {
    let count_version = |is_ipv4| {
        let mut addresses = addresses.iter().filter(|address| address.is_ipv4() == is_ipv4).peekable();
        let is_used =
            answered_addresses.is_empty() || answered_addresses.iter().any(|address| address.is_ipv4() == is_ipv4);
        (is_used && addresses.peek().is_some())
            .then(|| addresses.filter(|address| !answered_addresses.contains(address)).count())
    };
    [true, false].into_iter().filter_map(count_version).max().unwrap_or(1)
}

/// Sends the first hello of a handshake, and returns whether the answer refuses it.
async fn exchange_hellos(mut transport: Transport, address: SocketAddr) -> io::Result<bool> {
    let local_ip = if address.is_ipv4() { IpAddr::from(Ipv4Addr::UNSPECIFIED) } else { Ipv6Addr::UNSPECIFIED.into() };
    let (socket, now, mut buffer) = (UdpSocket::bind((local_ip, 0)).await?, Time::default(), Vec::new());
    let destination = Destination::Address(address);
    transport
        .send_frame(now, None, destination, Lane::Unreliable, Bytes::from_static(&[0]))
        .map_err(io::Error::other)?;
    transport.poll_transmit(now, None, &mut buffer);
    socket.send_to(&buffer, address).await?;
    while transport.get_reached_address().is_none() {
        buffer.resize(u16::MAX.into(), 0);
        let (length, from) = socket.recv_from(&mut buffer).await?;
        transport.handle_datagram(now, None, from, &mut buffer[..length]);
        if let Some(TransportEvent::OtherCluster { .. } | TransportEvent::IncompatibleVersion { .. }) =
            transport.poll_event()
        {
            return Ok(true);
        }
    }
    Ok(false)
}
