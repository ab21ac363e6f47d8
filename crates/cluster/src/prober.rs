//! Pinging peers: the ring neighbors periodically, and any peer when the controllers ask for a witness.

use crate::outbox::{Outbox, find_recipient};
use crate::ring::get_watched_peers;
use crate::spreader::get_spread_interval;
use listcast_directory::control::{Recipient, ToController};
use listcast_directory::{Directory, SiteId};
use listcast_wire::{Endpoint, Time};
use rand::RngExt;
use std::collections::VecDeque;
use std::time::Duration;

/// The interval between ring pings grows with the cluster, in which a larger share of the peers is idle.
const RING_INTERVAL_PER_PEER: Duration = Duration::from_millis(25);
const MIN_RING_INTERVAL: Duration = Duration::from_secs(1);
const MAX_RING_INTERVAL: Duration = Duration::from_secs(4);
/// After this many spread intervals, the neighbors know of a new process. Its first round then reveals the deltas that
/// followed its admission in the same batch, which relays do not forward to it.
const FIRST_ROUND_SPREAD_INTERVALS: u32 = 4;
/// Further probes are dropped; the controllers then lack this witness's answer.
const MAX_PROBE_COUNT: usize = 256;
/// A failed probe is forgotten after this time.
const LATE_PONG_TIMEOUT: Duration = Duration::from_secs(6);
/// The round-trip time that is assumed for another site until one is measured.
const DEFAULT_REMOTE_ROUND_TRIP: Duration = Duration::from_millis(100);
const MAX_ROUND_TRIP: Duration = Duration::from_millis(500);
/// A witness must answer within the leader's round. It reports a longer round trip instead of waiting for it.
const MAX_WITNESS_ROUND_TRIP: Duration = Duration::from_millis(110);

/// Who needs the result of a probe.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Purpose {
    Watch,
    Witness { probe_id: u64, controller: Recipient },
}

impl Purpose {
    /// Returns the number of pings, and the time to wait for each one.
    fn get_schedule(self, round_trip: Duration) -> (u32, Duration) {
        match self {
            Self::Watch => (4, Duration::from_millis(150) + round_trip),
            Self::Witness { .. } => (3, Duration::from_millis(70) + round_trip.min(MAX_WITNESS_ROUND_TRIP)),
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
    pub late_ack_delay: Duration,
    probes: Vec<Probe>,
    /// The latest witness probes that have failed. A late pong still shows that its sender is only slow.
    failed_probes: VecDeque<Probe>,
    next_round_time: Option<Time>,
    /// A slowly decaying maximum per site. Late answers raise it, so timeouts stretch under overload.
    round_trip_times: Vec<(SiteId, Duration)>,
}

impl Prober {
    pub fn start_witness_probe(&mut self, now: Time, target: Endpoint, probe_id: u64, controller: Recipient) {
        self.start_probe(now, target, Purpose::Witness { probe_id, controller });
    }

    /// Forgets the pings that were sent, because their answers may have been delayed or dropped locally.
    pub fn restart_probes(&mut self, now: Time) {
        self.probes.iter_mut().for_each(|probe| (probe.ping_count, probe.deadline) = (0, now));
    }

    pub fn handle_pong(&mut self, directory: &Directory, from: Endpoint, round_trip: Duration, outbox: &mut Outbox) {
        let failed_probe = self.failed_probes.iter().rfind(|probe| probe.target == from).copied();
        self.failed_probes.retain(|probe| probe.target != from);
        for probe in self.probes.extract_if(.., |probe| probe.target == from).chain(failed_probe) {
            probe.report_result(Some(round_trip), self.late_ack_delay, outbox);
        }
        let Some(location) = directory.get_live_location(from.index) else { return };
        let sample = round_trip.min(MAX_ROUND_TRIP);
        match self.round_trip_times.iter_mut().find(|(site, _)| *site == location.site) {
            Some((_, estimate)) => *estimate = sample.max((*estimate * 3 + sample) / 4),
            None => self.round_trip_times.push((location.site, sample)),
        }
    }

    /// Sends the pings that are due, and returns the watched peers that have answered none.
    pub fn flush(&mut self, now: Time, directory: &Directory, local: Endpoint, outbox: &mut Outbox) -> Vec<Endpoint> {
        let mut silent_peers = Vec::new();
        let mut probes = std::mem::take(&mut self.probes);
        probes.retain_mut(|probe| {
            if now < probe.deadline {
                return true;
            }
            let round_trip = self.estimate_round_trip(directory, local, probe.target);
            let (ping_limit, wait_time) = probe.purpose.get_schedule(round_trip);
            if probe.ping_count == ping_limit {
                probe.report_result(None, self.late_ack_delay.max(round_trip), outbox);
                match probe.purpose {
                    Purpose::Watch => silent_peers.push(probe.target),
                    Purpose::Witness { .. } => self.failed_probes.push_back(*probe),
                }
                return false;
            }
            let Some(recipient) = find_recipient(directory, probe.target) else {
                // A target that is not in the local directory yet is no evidence: wait for the catch-up, then abstain.
                (probe.ping_count, probe.deadline) = (probe.ping_count + 1, now + wait_time);
                return probe.ping_count < ping_limit;
            };
            outbox.send_ping(now, recipient, directory, false);
            probe.ping_count += 1;
            probe.deadline = now + wait_time;
            true
        });
        self.probes = probes;
        self.failed_probes.drain(..self.failed_probes.len().saturating_sub(MAX_PROBE_COUNT));
        silent_peers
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
        }
        let interval = interval.clamp(MIN_RING_INTERVAL, MAX_RING_INTERVAL);
        self.next_round_time = Some(now + interval.mul_f64(outbox.random.random_range(0.9..1.1)));
        true
    }

    fn estimate_round_trip(&self, directory: &Directory, local: Endpoint, target: Endpoint) -> Duration {
        let get_site = |endpoint: Endpoint| directory.get_live_location(endpoint.index).map(|location| location.site);
        let target_site = get_site(target);
        match self.round_trip_times.iter().find(|(site, _)| Some(*site) == target_site) {
            Some(&(_, estimate)) => estimate,
            None if target_site == get_site(local) => Duration::ZERO,
            None => DEFAULT_REMOTE_ROUND_TRIP,
        }
    }
}
