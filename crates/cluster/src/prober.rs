//! Pinging peers: the ring neighbors, the anchor and down peers periodically, and any peer when the controllers ask for a witness.

use crate::outbox::{Outbox, find_recipient};
use crate::ring::{find_anchor, get_watched_peers, sample_down_peer};
use crate::spreader::get_spread_interval;
use listcast_directory::control::{Recipient, ToController};
use listcast_directory::{Context, Directory};
use listcast_wire::{Endpoint, Time};
use rand::RngExt;
use std::collections::VecDeque;
use std::time::Duration;

/// The interval between ring pings grows with the cluster, in which a larger share of the peers is idle.
const RING_INTERVAL_PER_PEER: Duration = Duration::from_millis(25);
const MIN_RING_INTERVAL: Duration = Duration::from_secs(1);
const MAX_RING_INTERVAL: Duration = Duration::from_secs(8);
/// After this many spread intervals, the neighbors know of a new process. Its first round then reveals the deltas that
/// followed its admission in the same batch, which relays do not forward to it.
const FIRST_ROUND_SPREAD_INTERVALS: u32 = 4;
/// Further probes are dropped; the controllers then lack this witness's answer.
const MAX_PROBE_COUNT: usize = 256;
/// A failed probe is forgotten after this time.
const LATE_PONG_TIMEOUT: Duration = Duration::from_secs(6);
/// A probe fails if none of this many pings is answered within a timeout of the last one.
const PING_COUNT: u32 = 3;
/// A witness must answer within the leader's round. It reports the rest of a longer timeout instead of waiting for it.
const MAX_PING_TIMEOUT: Duration = Duration::from_millis(300);

/// Who needs the result of a probe.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Purpose {
    Watch,
    /// Its failure casts doubt on this process, and not on the target.
    Anchor,
    Witness {
        probe_id: u64,
        controller: Recipient,
    },
}

impl Purpose {
    /// Returns the time to wait after the `ping_count`-th ping, if an answer is overdue after `timeout`. A witness does
    /// not wait for one ping's answer before the next, because a failover waits for its result.
    fn get_wait_time(self, ping_count: u32, timeout: Duration) -> Duration {
        match self {
            Self::Watch | Self::Anchor => Duration::from_millis(200) + timeout,
            Self::Witness { .. } if ping_count < PING_COUNT => Duration::from_millis(50),
            Self::Witness { .. } => Duration::from_millis(50) + timeout,
        }
    }
}

#[derive(Clone, Copy)]
struct Probe {
    target: Endpoint,
    purpose: Purpose,
    ping_count: u32,
    deadline: Time,
}

impl Probe {
    fn report_result(&self, round_trip_time: Option<Duration>, answer_delay: Duration, outbox: &mut Outbox) {
        if let Purpose::Witness { probe_id, controller } = self.purpose {
            let result = ToController::ProbeResult { probe_id, target: self.target, round_trip_time, answer_delay };
            outbox.send_to_controller(controller, result);
        }
    }
}

/// The probes in progress.
#[derive(Default)]
pub(crate) struct Prober {
    probes: Vec<Probe>,
    /// The latest witness probes that have failed. A late pong still shows that its sender is only slow.
    failed_probes: VecDeque<Probe>,
    /// The watched peers that answered last, and how much later than their sites.
    watch_delays: [(Endpoint, Duration); 2],
    next_round_time: Option<Time>,
    /// Whether a batch of deltas or a reply has arrived since the last round, which then needs no anchor.
    pub is_heard: bool,
}

impl Prober {
    pub fn start_witness_probe(&mut self, now: Time, target: Endpoint, probe_id: u64, controller: Recipient) {
        self.start_probe(now, target, Purpose::Witness { probe_id, controller });
    }

    /// Forgets the pings that were sent, because their answers may have been delayed or dropped locally.
    pub fn restart_probes(&mut self, now: Time) {
        self.probes.iter_mut().for_each(|probe| (probe.ping_count, probe.deadline) = (0, now));
    }

    /// Returns whether `from` was probed as the anchor.
    pub fn handle_pong(
        &mut self,
        context: &Context,
        from: Endpoint,
        round_trip: Duration,
        outbox: &mut Outbox,
    ) -> bool {
        let is_anchor = self.probes.iter().any(|probe| probe.target == from && probe.purpose == Purpose::Anchor);
        let failed_probe = self.failed_probes.iter().rfind(|probe| probe.target == from).copied();
        self.failed_probes.retain(|probe| probe.target != from);
        for probe in self.probes.extract_if(.., |probe| probe.target == from).chain(failed_probe) {
            let delay = round_trip.saturating_sub(context.get_round_trip(from).smoothed_time());
            probe.report_result(Some(round_trip), delay, outbox);
            if probe.purpose == Purpose::Watch {
                self.watch_delays = [(from, delay), self.watch_delays[usize::from(self.watch_delays[0].0 == from)]];
            }
        }
        is_anchor
    }

    /// Returns how late the watched `peer` last answered, with a margin of one half.
    pub fn get_answer_delay(&self, peer: Endpoint) -> Duration {
        self.watch_delays
            .iter()
            .find(|(watched, _)| *watched == peer)
            .map_or(Duration::ZERO, |(_, delay)| *delay * 3 / 2)
    }

    /// Sends the pings that are due, and returns the watched peers that have answered none, and whether the anchor is silent.
    pub fn flush(&mut self, context: &Context, outbox: &mut Outbox) -> (Vec<Endpoint>, bool) {
        let &Context { now, directory, .. } = context;
        let (mut silent_peers, mut is_anchor_silent) = (Vec::new(), false);
        let mut probes = std::mem::take(&mut self.probes);
        probes.retain_mut(|probe| {
            if now < probe.deadline {
                return true;
            }
            let timeout = context.get_round_trip(probe.target).get_timeout();
            let wait_time = probe.purpose.get_wait_time(probe.ping_count + 1, timeout.min(MAX_PING_TIMEOUT));
            if probe.ping_count == PING_COUNT {
                probe.report_result(
                    None,
                    context.network.queueing_delay.max(timeout.saturating_sub(MAX_PING_TIMEOUT)),
                    outbox,
                );
                match probe.purpose {
                    Purpose::Watch => silent_peers.push(probe.target),
                    Purpose::Anchor => is_anchor_silent = true,
                    Purpose::Witness { .. } => self.failed_probes.push_back(*probe),
                }
                return false;
            }
            let Some(recipient) = find_recipient(directory, probe.target) else {
                // A target that is not in the local directory yet is no evidence: wait for the catch-up, then abstain.
                (probe.ping_count, probe.deadline) = (probe.ping_count + 1, now + wait_time);
                return probe.ping_count < PING_COUNT;
            };
            // The transport retransmits the second ping, and searches for a detour.
            outbox.send_ping(now, recipient, directory, probe.ping_count == 1);
            probe.ping_count += 1;
            probe.deadline = now + wait_time;
            true
        });
        self.probes = probes;
        if !silent_peers.is_empty() {
            // After a partition, their answers tell this process that it has been marked down.
            self.next_round_time = self.next_round_time.min(Some(now + MIN_RING_INTERVAL));
        }
        self.failed_probes.drain(..self.failed_probes.len().saturating_sub(MAX_PROBE_COUNT));
        (silent_peers, is_anchor_silent)
    }

    pub fn poll_timeout(&self) -> Option<Time> {
        self.probes.iter().map(|probe| probe.deadline).chain(self.next_round_time).min()
    }

    fn start_probe(&mut self, now: Time, target: Endpoint, purpose: Purpose) {
        let is_running = self.probes.iter().any(|probe| probe.target == target && probe.purpose == purpose);
        if !is_running && self.probes.len() < MAX_PROBE_COUNT {
            self.probes.push(Probe { target, purpose, ping_count: 0, deadline: now });
        }
    }

    /// Starts the probes of the watched peers if a round is due, and returns whether it was.
    pub fn start_round(&mut self, now: Time, directory: &Directory, local: Endpoint, outbox: &mut Outbox) -> bool {
        if self.next_round_time.is_some_and(|time| now < time) {
            return false;
        }
        self.failed_probes.retain(|probe| now - probe.deadline < LATE_PONG_TIMEOUT);
        let mut interval = RING_INTERVAL_PER_PEER * directory.live_peer_count() as u32;
        if self.next_round_time.is_none() {
            interval = interval.min(get_spread_interval(directory.live_peer_count()) * FIRST_ROUND_SPREAD_INTERVALS);
        } else {
            get_watched_peers(directory, local)
                .into_iter()
                .flatten()
                .for_each(|peer| self.start_probe(now, peer, Purpose::Watch));
            if !std::mem::take(&mut self.is_heard)
                && let Some(anchor) = find_anchor(directory, local)
            {
                self.start_probe(now, anchor, Purpose::Anchor);
            }
            if let Some(recipient) = sample_down_peer(now, directory, local) {
                outbox.send_ping(now, recipient, directory, false);
            }
        }
        let interval = interval.clamp(MIN_RING_INTERVAL, MAX_RING_INTERVAL);
        self.next_round_time = Some(now + interval.mul_f64(outbox.random.random_range(0.9..1.1)));
        true
    }
}
