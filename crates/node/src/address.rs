//! Resolution of the seeds and choice of the advertised address.

use crate::NodeError;
use crate::blocking::lookup_host;
use std::io;
use std::net::{IpAddr, Ipv4Addr, SocketAddr, UdpSocket};
use std::time::Duration;
use tokio::task::JoinSet;

/// How long a start waits for further seeds once it has an address. A lookup itself has only the resolver's timeouts, which
/// depend on the number of name servers and search domains.
const START_RESOLVE_TIMEOUT: Duration = Duration::from_secs(5);
/// Also keeps a node that waits for the network below the start limit of `deploy/listcast.service`.
const INTERFACE_RETRY_DELAY: Duration = Duration::from_secs(5);

/// The given seeds and the remembered addresses of a node whose socket is bound to `local_address`.
#[derive(Clone)]
pub(crate) struct Seeds {
    pub(crate) names: Vec<String>,
    pub(crate) remembered: Vec<SocketAddr>,
    pub(crate) local_address: SocketAddr,
}

/// The addresses of [`Seeds`]: the given ones, then the remembered ones.
#[derive(Debug, Default, PartialEq, Eq)]
pub(crate) struct ResolvedSeeds {
    pub(crate) addresses: Vec<SocketAddr>,
    /// The number of given addresses. A name can have any number.
    pub(crate) given_count: usize,
}

impl Seeds {
    /// Returns whether a seed is, or may be, on another machine. `addresses` is the result of [`Self::resolve`].
    fn has_remote_seed(&self, addresses: &[SocketAddr]) -> bool {
        let is_unresolved = addresses.is_empty() && !self.names.is_empty();
        let mut ips = addresses.iter().map(|address| address.ip().to_canonical());
        is_unresolved || ips.any(|ip| !ip.is_loopback() && !ip.is_unspecified())
    }

    /// A name that does not resolve is logged and skipped.
    pub(crate) async fn resolve(self) -> ResolvedSeeds {
        self.resolve_names(Duration::MAX, resolve_name).await
    }

    /// Like [`Self::resolve`], but skips slow names if there is another address. The node resolves them while it is not ready.
    pub(crate) async fn resolve_for_start(self) -> ResolvedSeeds {
        self.resolve_names(START_RESOLVE_TIMEOUT, resolve_name).await
    }

    async fn resolve_names<F>(self, timeout: Duration, resolve_name: fn(String, SocketAddr) -> F) -> ResolvedSeeds
    where
        F: Future<Output = io::Result<Vec<SocketAddr>>> + Send + 'static,
    {
        let mut lookups = JoinSet::from_iter(self.names.iter().cloned().map(|name| async move {
            resolve_name(name.clone(), self.local_address)
                .await
                .inspect_err(|error| tracing::warn!(seed = ?name, %error, "cannot resolve a seed"))
                .unwrap_or_default()
        }));
        let (mut given, mut timer) = (Vec::new(), std::pin::pin!(tokio::time::sleep(timeout)));
        while !lookups.is_empty() {
            tokio::select! {
                biased;
                result = lookups.join_next() => given.extend(result.and_then(Result::ok).unwrap_or_default()),
                () = &mut timer, if !given.is_empty() || !self.remembered.is_empty() => break,
            }
        }
        self.append_remembered(&given)
    }

    /// Returns the `given` addresses and then the remembered ones, without duplicates.
    pub(crate) fn append_remembered(&self, given: &[SocketAddr]) -> ResolvedSeeds {
        let mut addresses = Vec::new();
        for &address in given.iter().chain(&self.remembered) {
            if !addresses.contains(&address) {
                addresses.push(address);
            }
        }
        let given_count = addresses.iter().take_while(|address| given.contains(address)).count();
        ResolvedSeeds { addresses, given_count }
    }
}

/// Returns the seeds without blank entries, or an error if one is not `HOST:PORT`.
pub(crate) fn validate_seeds(seeds: &[String]) -> Result<Vec<String>, NodeError> {
    let validate = |seed: &str| match seed.rsplit_once(':').map(|(host, port)| (host, port.parse::<u16>())) {
        Some((host, Ok(1..))) if !host.is_empty() && !host.contains('/') => Ok(seed.to_owned()),
        _ => Err(NodeError::InvalidOption { name: "--seed", reason: format!("expected HOST:PORT, got {seed:?}") }),
    };
    seeds.iter().map(|seed| seed.trim()).filter(|seed| !seed.is_empty()).map(validate).collect()
}

/// Returns the addresses of `name` that a socket bound to `local_address` can send to. The list is not empty.
async fn resolve_name(name: String, local_address: SocketAddr) -> io::Result<Vec<SocketAddr>> {
    let mut addresses = lookup_host(&name).await?;
    addresses.retain(|address| is_reachable_family(local_address, address.ip()));
    if addresses.is_empty() {
        return Err(io::Error::other(format!("no address has the IP version of --listen {local_address}")));
    }
    Ok(addresses)
}

fn is_reachable_family(local_address: SocketAddr, remote: IpAddr) -> bool {
    let is_dual_stack = local_address.is_ipv6() && local_address.ip().is_unspecified();
    is_dual_stack || local_address.is_ipv4() == remote.is_ipv4()
}

/// Returns the address at which other peers reach a socket bound to `seeds.local_address`.
pub(crate) async fn choose_advertised_address(
    advertise: Option<&str>,
    seeds: &Seeds,
    seed_addresses: &[SocketAddr],
) -> Result<SocketAddr, NodeError> {
    let local_address = seeds.local_address;
    let create_error = |reason| NodeError::InvalidOption { name: "--advertise", reason };
    if let Some(name) = advertise {
        let addresses = resolve_name(name.trim().into(), local_address).await;
        let address = addresses.map_err(|error| create_error(format!("cannot resolve {name:?}: {error}")))?[0];
        if address.ip().is_unspecified() || address.port() == 0 {
            return Err(create_error(format!("other peers cannot send to {address}")));
        }
        return Ok(address);
    }
    if !local_address.ip().is_unspecified() {
        return Ok(local_address);
    }
    let find_ip = || async {
        let remote_addresses = list_remote_addresses(seed_addresses, &list_local_ips());
        match remote_addresses.iter().chain(seed_addresses).find_map(|seed| find_source_ip(local_address, *seed)) {
            Some(ip) => Ok(Some(ip)),
            None => choose_interface_ip(local_address).await.map_err(create_error),
        }
    };
    let ip = match find_ip().await? {
        Some(ip) => ip,
        None if !seeds.has_remote_seed(seed_addresses) => Ipv4Addr::LOCALHOST.into(),
        // The machine may be booting. With a loopback address, the node would stay unreachable until its next start.
        None => {
            tokio::time::sleep(INTERFACE_RETRY_DELAY).await;
            let reason = "it has no default, because no interface but loopback has an address; is the network up?";
            find_ip().await?.ok_or_else(|| create_error(reason.into()))?
        }
    };
    Ok(SocketAddr::new(ip, local_address.port()))
}

/// Returns the address to advertise instead of `current`, at which the cluster does not answer. `peer_addresses` has the
/// seeds and the peers of the directory.
pub(crate) async fn find_replacement_address(
    advertise: Option<&str>,
    seeds: &Seeds,
    peer_addresses: &[SocketAddr],
    current: SocketAddr,
) -> Option<SocketAddr> {
    let is_valid = match advertise {
        Some(name) => resolve_name(name.trim().into(), seeds.local_address).await.ok()?.contains(&current),
        None => {
            let local_ips = list_local_ips();
            let find_route = |remote| find_source_ip(seeds.local_address, remote);
            let remote_addresses = list_remote_addresses(peer_addresses, &local_ips);
            let is_unresolved = peer_addresses.is_empty() && !seeds.names.is_empty();
            match remote_addresses.is_empty() && !is_unresolved {
                true => local_ips.contains(&current.ip()),
                false => is_source_or_unrouted(current.ip(), remote_addresses.into_iter().filter_map(find_route)),
            }
        }
    };
    if is_valid {
        return None;
    }
    let address = choose_advertised_address(advertise, seeds, peer_addresses).await.ok()?;
    // Without a network, the choice falls back to loopback.
    (address != current && (current.ip().is_loopback() || !address.ip().is_loopback())).then_some(address)
}

/// Returns whether `ip` is one of `source_ips`, or there is none. An interface without a route to a peer, such as a
/// container bridge, is no better than an address that may return.
fn is_source_or_unrouted(ip: IpAddr, source_ips: impl Iterator<Item = IpAddr>) -> bool {
    let source_ips = Vec::from_iter(source_ips);
    source_ips.is_empty() || source_ips.contains(&ip.to_canonical())
}

/// Returns the source address that the datagrams of a socket bound to `local_address` must name. A route may prefer another
/// of this machine's addresses to the one that `--advertise` says is reachable.
pub(crate) fn choose_source_ip(
    advertise: Option<&str>,
    local_address: SocketAddr,
    advertised_address: SocketAddr,
) -> Option<IpAddr> {
    let ip = advertise.map(|_| advertised_address.ip()).filter(|_| local_address.ip().is_unspecified())?;
    let mut candidates = list_local_ips();
    candidates.retain(|other| !other.is_loopback() && other.is_ipv4() == ip.is_ipv4());
    (candidates.len() > 1 && candidates.contains(&ip)).then_some(ip)
}

fn list_local_ips() -> Vec<IpAddr> {
    if_addrs::get_if_addrs().unwrap_or_default().iter().map(if_addrs::Interface::ip).collect()
}

/// Returns those of `addresses` that are on other machines. The route to any other says nothing about the network.
fn list_remote_addresses(addresses: &[SocketAddr], local_ips: &[IpAddr]) -> Vec<SocketAddr> {
    let is_remote = |ip: IpAddr| !ip.is_loopback() && !ip.is_unspecified() && !local_ips.contains(&ip);
    addresses.iter().copied().filter(|address| is_remote(address.ip().to_canonical())).collect()
}

/// Returns the non-loopback source address of the route to `remote`. Connecting a UDP socket sends nothing.
fn find_source_ip(local_address: SocketAddr, remote: SocketAddr) -> Option<IpAddr> {
    let socket = UdpSocket::bind((local_address.ip(), 0)).ok()?;
    socket.connect(remote).ok()?;
    Some(socket.local_addr().ok()?.ip().to_canonical()).filter(|ip| !ip.is_loopback())
}

/// Returns the only non-loopback interface address or, among several, the one that the machine's name resolves to.
async fn choose_interface_ip(local_address: SocketAddr) -> Result<Option<IpAddr>, String> {
    let interfaces = if_addrs::get_if_addrs().map_err(|error| format!("cannot list the interfaces: {error}"))?;
    let candidates: Vec<IpAddr> = interfaces
        .iter()
        .filter(|interface| !interface.is_loopback() && !interface.is_link_local())
        .map(if_addrs::Interface::ip)
        .filter(|ip| is_reachable_family(local_address, *ip))
        .collect();
    match candidates[..] {
        [] => Ok(None),
        [ip] => Ok(Some(ip)),
        _ => {
            let own_name = format!("{}:0", gethostname::gethostname().to_string_lossy());
            let own_addresses = resolve_name(own_name, local_address).await.unwrap_or_default();
            own_addresses.iter().map(SocketAddr::ip).find(|ip| candidates.contains(ip)).map(Some).ok_or_else(|| {
                format!("it is required, because --listen {local_address} covers several addresses: {candidates:?}")
            })
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn seeds_need_a_host_and_a_port() {
        let seeds = [" a:1\r".into(), "".into(), "[::1]:2".into()];
        assert_eq!(validate_seeds(&seeds).unwrap(), ["a:1", "[::1]:2"]);
        for seed in ["a", "a:0", ":1", "a:65536", "udp://a:1"] {
            assert!(validate_seeds(&[seed.into()]).is_err(), "{seed}");
        }
    }

    #[tokio::test]
    async fn seeds_are_resolved_and_deduplicated() {
        let [first, second] = ["127.0.0.1:1", "127.0.0.1:2"].map(|text| text.parse().unwrap());
        let names = vec!["localhost:1".into(), "[::1]:3".into()];
        let seeds = Seeds { names, remembered: vec![second, first], local_address: first };
        assert_eq!(seeds.resolve().await, ResolvedSeeds { addresses: vec![first, second], given_count: 1 });
    }

    #[tokio::test]
    async fn every_address_of_a_name_is_a_given_seed() {
        let resolve_name = |_, _| async { Ok(Vec::from_iter((1..4).map(|port| (Ipv4Addr::LOCALHOST, port).into()))) };
        assert_eq!(create_seeds(&["a:1"]).resolve_names(Duration::MAX, resolve_name).await.given_count, 3);
    }

    fn create_seeds(names: &[&str]) -> Seeds {
        let names = names.iter().map(|&name| name.into()).collect();
        Seeds { names, remembered: Vec::new(), local_address: "0.0.0.0:7".parse().unwrap() }
    }

    #[tokio::test(start_paused = true)]
    async fn slow_seed_is_skipped_only_by_a_start_that_has_another_address() {
        let resolve_name = |name: String, _| async move {
            let delay_seconds: u16 = name.parse().unwrap();
            tokio::time::sleep(Duration::from_secs(delay_seconds.into())).await;
            Ok(vec![SocketAddr::from((Ipv4Addr::LOCALHOST, delay_seconds))])
        };
        for (names, timeout, expected_ports) in [
            (["1", "40"], Duration::MAX, vec![1, 40]),
            (["1", "40"], START_RESOLVE_TIMEOUT, vec![1]),
            (["1", "2"], START_RESOLVE_TIMEOUT, vec![1, 2]),
            (["20", "40"], START_RESOLVE_TIMEOUT, vec![20]),
        ] {
            let addresses = create_seeds(&names).resolve_names(timeout, resolve_name).await.addresses;
            assert_eq!(Vec::from_iter(addresses.iter().map(SocketAddr::port)), expected_ports);
        }
    }

    #[test]
    fn unresolved_and_non_loopback_seeds_are_remote() {
        let [loopback, remote] = ["127.0.1.1:1", "192.0.2.1:1"].map(|text| text.parse().unwrap());
        assert!(!create_seeds(&[]).has_remote_seed(&[]));
        assert!(!create_seeds(&["a:1"]).has_remote_seed(&[loopback]));
        assert!(create_seeds(&["a:1"]).has_remote_seed(&[]));
        assert!(create_seeds(&[]).has_remote_seed(&[loopback, remote]));
    }

    #[tokio::test]
    async fn advertised_address_is_replaced_only_if_its_name_resolves_to_another() {
        let [current, stale, remote] = ["127.0.0.1:9", "127.0.0.2:9", "192.0.2.1:9"].map(|text| text.parse().unwrap());
        for (address, expected) in [(current, None), (stale, Some(current)), (remote, None)] {
            assert_eq!(find_replacement_address(Some("localhost:9"), &create_seeds(&[]), &[], address).await, expected);
        }
    }

    #[tokio::test]
    async fn address_that_no_interface_has_is_kept_while_no_peer_has_a_route() {
        // A socket of IPv4 has no route to this address, whatever the machine's interfaces are.
        let [peer, current] = ["[2001:db8::1]:7", "192.0.2.1:7"].map(|text| text.parse().unwrap());
        assert_eq!(find_replacement_address(None, &create_seeds(&[]), &[peer], current).await, None);
    }

    #[test]
    fn bridge_address_is_valid_only_until_another_has_a_route_to_a_peer() {
        let [bridge, interface, peer]: [IpAddr; 3] =
            ["172.17.0.1", "192.0.2.1", "192.0.2.2"].map(|text| text.parse().unwrap());
        let addresses = [bridge, peer, Ipv4Addr::LOCALHOST.into()].map(|ip| SocketAddr::new(ip, 7));
        assert_eq!(list_remote_addresses(&addresses, &[bridge, interface]), [addresses[1]]);
        assert!(is_source_or_unrouted(bridge, [].into_iter()));
        assert!(!is_source_or_unrouted(bridge, [interface].into_iter()));
        assert!(is_source_or_unrouted(interface, [bridge, interface].into_iter()));
    }

    #[tokio::test]
    async fn advertised_address_is_never_unspecified() {
        let seeds = create_seeds(&[]);
        let explicit = choose_advertised_address(Some("localhost:9"), &seeds, &[]).await;
        assert_eq!(explicit.unwrap().to_string(), "127.0.0.1:9");
        assert!(choose_advertised_address(Some("0.0.0.0:9"), &seeds, &[]).await.is_err());
    }
}
