//! Paths around a partial partition.
//!
//! Each direction of a link has its own path. A peer whose segments or acknowledgments do not arrive sends probes
//! through third peers, and uses the first one that the neighbor confirms. On a detour, it keeps probing the direct
//! path.

use crate::route::Route;
use listcast_directory::Directory;
use listcast_wire::{PeerIndex, RateBudget, Time};
use rand::{RngExt, SeedableRng, rngs::SmallRng};
use smallvec::SmallVec;
use std::net::SocketAddr;
use std::time::Duration;

/// The search starts at this number of consecutive retransmission timeouts or lost acknowledgments.
pub(crate) const FIRST_SEARCH_FAILURE_COUNT: u32 = 2;
/// The first rounds of a search try several relays. Later ones try one, because the neighbor is probably dead.
const WIDE_ROUND_COUNT: u32 = 4;
const WIDE_ROUND_SIZE: usize = 3;
/// How many consecutive directory entries a round examines for random candidates.
pub(crate) const SCAN_LENGTH: u32 = 64;
/// The node-wide interval between probes grows with the cluster. A probe costs four datagrams and a key agreement, and
/// an overloaded machine makes all of its neighbors search at once.
const PROBE_INTERVAL_PER_PEER: Duration = Duration::from_millis(1);
const MIN_PROBE_INTERVAL: Duration = Duration::from_millis(10);
const MAX_PROBE_INTERVAL: Duration = Duration::from_secs(10);
/// Acknowledgments that are later than this suggest a slow neighbor, which probes would slow down further. The interval
/// then grows with the square of their delay.
const TOLERATED_ACK_DELAY: Duration = Duration::from_millis(100);
const MAX_STRETCHED_INTERVAL: Duration = Duration::from_secs(30);
/// A burst lasts this long, and has at least [`MIN_BURST_COUNT`] probes.
const PROBE_BURST: Duration = Duration::from_millis(500);
const MIN_BURST_COUNT: u32 = 2;
const DIRECT_PROBE_INTERVAL: Duration = Duration::from_secs(2);

#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(crate) enum Path {
    #[default]
    Direct,
    Detour(PeerIndex),
    /// Through the relays of a [`Route`], which a search has found after single relays had failed.
    Routed,
}

/// The outgoing path of one link.
#[derive(Default)]
pub(crate) struct PathState {
    pub current: Path,
    /// Empty unless `current` is [`Path::Routed`].
    pub route: Route,
    /// The neighbor confirmed the current path, so its own use of another, which may work only in its direction, is no
    /// reason to leave it.
    pub is_confirmed: bool,
    /// The sender has given up on a neighbor that stayed live, and nothing has been acknowledged since. So a witness reaches
    /// it, although no single relay does.
    pub needs_route: bool,
    /// Relays were probed, and neither a reply nor an acknowledgment has arrived since.
    pub is_searching: bool,
    detour_start: Time,
    next_direct_probe: Time,
    /// The relays tried in the current search.
    tried_relays: Vec<PeerIndex>,
}

impl PathState {
    /// Makes `path` the current one. `route` is used only by [`Path::Routed`].
    pub fn select_path(&mut self, now: Time, path: Path, route: &[SocketAddr]) {
        self.route.clear();
        if path == Path::Routed {
            self.route.extend(route);
        }
        if self.current == Path::Direct {
            // A short stall can start a detour while the direct path works.
            (self.detour_start, self.next_direct_probe) = (now, now);
        }
        self.current = path;
        self.is_confirmed = false;
    }

    /// Returns whether the current detour has outlasted two probes of the direct path, which `queueing_delay` does not
    /// explain.
    pub fn is_direct_path_cut(&self, now: Time, queueing_delay: Duration) -> bool {
        let has_two_probes = self.next_direct_probe - self.detour_start >= 2 * DIRECT_PROBE_INTERVAL;
        has_two_probes && now >= self.next_direct_probe && queueing_delay < TOLERATED_ACK_DELAY
    }

    /// Returns whether a probe of the direct path is due, and schedules the next one if so.
    pub fn take_direct_probe(&mut self, now: Time) -> bool {
        let is_due = self.current != Path::Direct && now >= self.next_direct_probe;
        if is_due {
            self.next_direct_probe = now + DIRECT_PROBE_INTERVAL;
        }
        is_due
    }
}

/// The `N` most recently added distinct peers, newest first.
#[derive(Default)]
pub(crate) struct RecentPeers<const N: usize>(SmallVec<[PeerIndex; N]>);

impl<const N: usize> RecentPeers<N> {
    pub fn add_peer(&mut self, index: PeerIndex) {
        match self.0.iter().position(|&other| other == index) {
            Some(position) => self.0[..=position].rotate_right(1),
            None => {
                self.0.truncate(N - 1);
                self.0.insert(0, index);
            }
        }
    }
}

/// Returns the node-wide interval between probes, and the duration of a burst.
pub(crate) fn get_probe_interval(directory: &Directory, late_ack_delay: Duration) -> (Duration, Duration) {
    let interval = PROBE_INTERVAL_PER_PEER * directory.live_peer_count() as u32;
    let stretch = late_ack_delay.div_duration_f32(TOLERATED_ACK_DELAY).max(1.0).powi(2);
    let interval = interval.clamp(MIN_PROBE_INTERVAL, MAX_PROBE_INTERVAL);
    (interval.mul_f32(stretch).min(MAX_STRETCHED_INTERVAL), PROBE_BURST.max(interval * MIN_BURST_COUNT))
}

/// Chooses the relays to probe, for all links.
pub(crate) struct RelaySelector {
    pub working_relays: RecentPeers<3>,
    pub recent_senders: RecentPeers<3>,
    /// The peer that last relayed a handshake, or else one that completed a handshake directly.
    pub hello_relay: Option<SocketAddr>,
    random: SmallRng,
    probe_budget: RateBudget,
}

impl RelaySelector {
    pub fn new(seed: u64) -> Self {
        Self {
            working_relays: RecentPeers::default(),
            recent_senders: RecentPeers::default(),
            hello_relay: None,
            random: SmallRng::seed_from_u64(seed),
            probe_budget: RateBudget::default(),
        }
    }

    /// Returns the peers that have recently been reached directly.
    pub fn list_known_peers(&self) -> Vec<PeerIndex> {
        self.working_relays.0.iter().chain(&self.recent_senders.0).copied().collect()
    }

    /// Returns a few relays for a repeated hello.
    pub fn select_hello_relays(
        &mut self,
        now: Time,
        directory: &Directory,
        local: PeerIndex,
        late_ack_delay: Duration,
    ) -> Vec<PeerIndex> {
        // Of the known relays only the latest is tried, so that repetitions reach different random ones.
        let known = self.working_relays.0.iter().chain(&self.recent_senders.0).copied();
        let first = known.clone().next();
        let mut path =
            PathState { tried_relays: known.filter(|&index| Some(index) != first).collect(), ..PathState::default() };
        self.select_relays(now, directory, [local; 2], FIRST_SEARCH_FAILURE_COUNT, late_ack_delay, &mut path)
    }

    /// Returns the relays to probe at a link's `failure_count`-th failure. `ends` are the link's own peers.
    pub fn select_relays(
        &mut self,
        now: Time,
        directory: &Directory,
        ends: [PeerIndex; 2],
        failure_count: u32,
        late_ack_delay: Duration,
        path: &mut PathState,
    ) -> Vec<PeerIndex> {
        let Some(round) = failure_count.checked_sub(FIRST_SEARCH_FAILURE_COUNT) else { return Vec::new() };
        path.is_searching = true;
        if round == 0 {
            path.tried_relays.clear();
        }
        let round_size = if round < WIDE_ROUND_COUNT { WIDE_ROUND_SIZE } else { 1 };
        let index_limit = directory.index_limit().max(1);
        let start = self.random.random_range(0..index_limit);
        let scanned = (0..SCAN_LENGTH.min(index_limit)).map(|offset| PeerIndex((start + offset) % index_limit));
        let known = self.working_relays.0.iter().chain(&self.recent_senders.0).copied();
        let (interval, burst) = get_probe_interval(directory, late_ack_delay);
        let mut relays = Vec::new();
        for index in known.chain(scanned) {
            if relays.len() == round_size || self.probe_budget.is_exhausted(now, burst) {
                return relays;
            }
            let is_untried = !ends.contains(&index) && !path.tried_relays.contains(&index);
            if is_untried && directory.get_peer(index).is_some_and(|record| record.is_live()) {
                self.probe_budget.charge_cost(now, interval);
                path.tried_relays.push(index);
                relays.push(index);
            }
        }
        // Every candidate has been tried, but a probe may have been lost.
        path.tried_relays.clear();
        relays
    }
}
