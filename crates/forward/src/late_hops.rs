//! Finds the next hops that acknowledge a branch much later than the others, and remembers their hosts.
//! See `journal/saturated-relays.md`.
//!
//! A relay acknowledges a frame in the iteration that forwards it, so that latency is what the hop adds to its subtree,
//! whether the cause is its CPU, its link or its death. The timeout follows the median of all hops: one slow hop does not
//! stretch it as it does the transport's, and an overload of all hosts makes no hop late.

use bytes::Bytes;
use listcast_directory::{HostId, Location};
use listcast_wire::{Endpoint, Time};
use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

/// A hop is late after its site's round trip, this time, and [`MEDIAN_FACTOR`] times the median delay.
const MIN_TIMEOUT: Duration = Duration::from_millis(40);
const MEDIAN_FACTOR: u32 = 4;
const SAMPLE_COUNT: usize = 15;
/// Further branches are left to the transport's timeouts.
const MAX_BRANCH_COUNT: usize = 256;
/// How long a host is avoided after its last late hop. Trying it again delays one message by one timeout.
const SLOW_HOST_DURATION: Duration = Duration::from_secs(30);
/// When the table is full, the host with the oldest late hop is forgotten.
const MAX_SLOW_HOST_COUNT: usize = 64;
/// A timely acknowledgment clears a host that has had no late hop for this long.
const RECOVERY_DURATION: Duration = Duration::from_secs(3);

/// What suggests that a hop is late because of its host, from the weakest to the strongest.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum HostEvidence {
    None,
    /// Another of its processes has been late too. Both may be dead.
    OtherLateHop,
    /// One of its processes has acknowledged late.
    LateAcknowledgment,
}

/// A frame with a list. The transport shares its buffer until the next hop has acknowledged it.
#[derive(Debug)]
struct SentBranch {
    next_hop: Location,
    frame: Bytes,
    /// When an acknowledgment without any delay would arrive.
    expected_time: Time,
    /// `None` once the branch is late.
    deadline: Option<Time>,
}

#[derive(Debug)]
struct SlowHost {
    first_late_hop: Endpoint,
    last_late_time: Time,
    /// Whether a late hop has acknowledged, so that it was not dead.
    has_answered: bool,
}

#[derive(Debug, Default)]
pub(crate) struct LateHops {
    branches: Vec<SentBranch>,
    /// The delays of the latest acknowledgments, and their median.
    delays: VecDeque<Duration>,
    median_delay: Duration,
    /// Entries expire lazily.
    slow_hosts: BTreeMap<HostId, SlowHost>,
}

impl LateHops {
    /// Expects `next_hop` to acknowledge `frame` soon after `expected_time`.
    pub(crate) fn watch_branch(&mut self, next_hop: Location, frame: Bytes, expected_time: Time) {
        if self.branches.len() < MAX_BRANCH_COUNT {
            let deadline = Some(expected_time + MIN_TIMEOUT + MEDIAN_FACTOR * self.median_delay);
            self.branches.push(SentBranch { next_hop, frame, expected_time, deadline });
        }
    }

    /// Forgets the branches of `endpoint`, whose buffers the transport drops without an acknowledgment.
    pub(crate) fn forget_branches(&mut self, endpoint: Endpoint) {
        self.branches.retain(|branch| branch.next_hop.endpoint != endpoint);
    }

    #[inline]
    pub(crate) fn has_branches(&self) -> bool {
        !self.branches.is_empty()
    }

    #[inline]
    pub(crate) fn get_next_deadline(&self) -> Option<Time> {
        self.branches.iter().filter_map(|branch| branch.deadline).min()
    }

    /// Forgets the acknowledged branches, and returns those that have become late.
    pub(crate) fn take_late_branches(&mut self, now: Time) -> Vec<(Location, Bytes)> {
        let (mut branches, mut late_branches) = (std::mem::take(&mut self.branches), Vec::new());
        branches.retain_mut(|branch| {
            let is_acknowledged = branch.frame.is_unique();
            if is_acknowledged {
                self.record_acknowledgment(now, branch);
            } else if branch.deadline.take_if(|deadline| *deadline <= now).is_some() {
                self.record_delay(now - branch.expected_time);
                self.record_late_hop(now, branch.next_hop);
                late_branches.push((branch.next_hop, branch.frame.clone()));
            }
            !is_acknowledged
        });
        branches.shrink_to(16.max(2 * branches.len()));
        self.branches = branches;
        late_branches
    }

    /// Returns whether a hop on `host` has recently been late.
    pub(crate) fn is_avoided(&self, now: Time, host: HostId) -> bool {
        self.find_slow_host(now, host).is_some()
    }

    /// Returns what suggests that the whole host of `hop` is slow.
    pub(crate) fn get_host_evidence(&self, now: Time, hop: Location) -> HostEvidence {
        match self.find_slow_host(now, hop.host) {
            Some(host) if host.has_answered => HostEvidence::LateAcknowledgment,
            Some(host) if host.first_late_hop != hop.endpoint => HostEvidence::OtherLateHop,
            _ => HostEvidence::None,
        }
    }

    fn find_slow_host(&self, now: Time, host: HostId) -> Option<&SlowHost> {
        self.slow_hosts.get(&host).filter(|host| now - host.last_late_time < SLOW_HOST_DURATION)
    }

    fn record_acknowledgment(&mut self, now: Time, branch: &SentBranch) {
        if branch.deadline.is_some() {
            self.record_delay(now - branch.expected_time);
        }
        let Entry::Occupied(mut host) = self.slow_hosts.entry(branch.next_hop.host) else { return };
        if branch.deadline.is_none() {
            host.get_mut().has_answered = true;
        } else if now - host.get().last_late_time >= RECOVERY_DURATION {
            host.remove();
        }
    }

    fn record_delay(&mut self, delay: Duration) {
        self.delays.truncate(SAMPLE_COUNT - 1);
        self.delays.push_front(delay);
        let mut delays: [Duration; SAMPLE_COUNT] =
            std::array::from_fn(|index| self.delays.get(index).copied().unwrap_or(Duration::MAX));
        self.median_delay = *delays.select_nth_unstable((self.delays.len() - 1) / 2).1;
    }

    fn record_late_hop(&mut self, now: Time, hop: Location) {
        self.slow_hosts.retain(|_, host| now - host.last_late_time < SLOW_HOST_DURATION);
        let new_host = SlowHost { first_late_hop: hop.endpoint, last_late_time: now, has_answered: false };
        self.slow_hosts.entry(hop.host).or_insert(new_host).last_late_time = now;
        if self.slow_hosts.len() > MAX_SLOW_HOST_COUNT
            && let Some((&oldest, _)) = self.slow_hosts.iter().min_by_key(|(_, host)| host.last_late_time)
        {
            self.slow_hosts.remove(&oldest);
        }
    }
}
