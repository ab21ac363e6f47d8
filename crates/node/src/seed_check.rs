//! Asks the seeds of a first node whether they already belong to a cluster.

use crate::NodeError;
use crate::address::validate_seeds;
use crate::blocking::lookup_host;
use crate::secret::{generate_random_bytes, read_secret};
use bytes::Bytes;
use listcast_transport::{ClusterSecret, Destination, Identity, Transport, TransportEvent};
use listcast_wire::{Lane, Time};
use std::io;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};
use std::path::Path;
use std::time::Duration;
use tokio::net::UdpSocket;
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

/// The time for one attempt, without the lookup of a name.
const ANSWER_TIMEOUT: Duration = Duration::from_millis(600);
/// The time for which a check that does not wait for the seeds asks them, and the interval of the other's warnings.
const CHECK_TIMEOUT: Duration = Duration::from_secs(2);

/// Returns a seed that has the secret in `secret_file`, and belongs to a cluster.
///
/// It gives up on silent seeds after 2 s. With `waits_for_seeds` it continues until all have answered but one, which may
/// be the first node itself.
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
    let (secret, mut queries) = (read_secret(secret_file)?, JoinSet::new());
    seeds.into_iter().for_each(|seed| _ = queries.spawn(ask_seed(seed, secret.clone())));
    loop {
        match timeout(CHECK_TIMEOUT, queries.join_next()).await {
            Ok(Some(result)) => {
                if let (seed, true) = result.map_err(|_| NodeError::TaskFailed)?? {
                    return Ok(Some(seed));
                }
            }
            Err(_) if waits_for_seeds && queries.len() > 1 => {
                tracing::warn!(silent_count = queries.len(), "waiting until at most one seed is silent");
            }
            Ok(None) | Err(_) => return Ok(None),
        }
    }
}

/// Repeats a hello until `seed` answers. Returns it, and whether it belongs to a cluster.
async fn ask_seed(seed: String, secret: Vec<u8>) -> Result<(String, bool), NodeError> {
    loop {
        for address in lookup_host(&seed).await.unwrap_or_default() {
            let identity = Identity::from_seed(generate_random_bytes()?);
            let mut transport = Transport::new(identity, ClusterSecret::from_bytes(&secret), generate_random_bytes()?);
            // Every cluster has another ID, and refuses the handshake.
            transport.set_cluster_ids(generate_random_bytes()?, None);
            if let Ok(Ok(is_in_cluster)) = timeout(ANSWER_TIMEOUT, exchange_hellos(transport, address)).await {
                return Ok((seed, is_in_cluster));
            }
        }
        sleep(ANSWER_TIMEOUT / 6).await;
    }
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
