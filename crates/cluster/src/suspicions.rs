//! Reporting silent peers to the controllers at a limited rate.

use listcast_directory::Directory;
use listcast_wire::{Backoff, Endpoint, RateBudget, Time};
use std::time::Duration;

/// Further suspicions are dropped. A peer that suspects this many others is probably the one that is cut off.
const MAX_SUSPECT_COUNT: usize = 256;
const MIN_BATCH_INTERVAL: Duration = Duration::from_millis(50);
/// After a burst, a peer reports one suspect per this time for each peer of the cluster. That bounds the controllers'
/// load when overload makes everybody suspect everybody.
const REPORT_INTERVAL_PER_PEER: Duration = Duration::from_millis(2);
const MAX_REPORT_INTERVAL: Duration = Duration::from_secs(20);
const REPORT_BURST_COUNT: u32 = 4;
/// The interval between batches grows with the cluster, so that even the bursts add up to 25,000 batches a second.
const BATCH_INTERVAL_PER_PEER: Duration = Duration::from_micros(40);
const FIRST_REPEAT_INTERVAL: Duration = Duration::from_millis(250);
const MAX_REPEAT_INTERVAL: Duration = Duration::from_secs(4);
/// A suspicion is repeated to a new leader if its last evidence is at most this old.
const EVIDENCE_LIFETIME: Duration = Duration::from_secs(3);
/// A suspicion and its backoff are forgotten after this time without evidence.
const SUSPICION_LIFETIME: Duration = Duration::from_secs(10);

fn get_report_interval(directory: &Directory) -> Duration {
    MAX_REPORT_INTERVAL.min(REPORT_INTERVAL_PER_PEER * directory.live_peer_count() as u32)
}

struct Suspicion {
    endpoint: Endpoint,
    answer_delay: Duration,
    evidence_time: Time,
    next_report_time: Time,
    backoff: Backoff,
    is_pending: bool,
}

/// The processes that this peer suspects. Each report needs new evidence, so reports end when the evidence does.
#[derive(Default)]
pub(crate) struct Suspicions {
    entries: Vec<Suspicion>,
    next_batch_time: Time,
    report_budget: RateBudget,
}

impl Suspicions {
    pub fn add_evidence(&mut self, now: Time, endpoint: Endpoint, answer_delay: Duration) {
        if let Some(entry) = self.entries.iter_mut().find(|entry| entry.endpoint == endpoint) {
            entry.evidence_time = now;
            entry.is_pending |= now >= entry.next_report_time;
        } else if self.entries.len() < MAX_SUSPECT_COUNT {
            self.entries.push(Suspicion {
                endpoint,
                answer_delay,
                evidence_time: now,
                next_report_time: now,
                backoff: Backoff::default(),
                is_pending: true,
            });
        }
    }

    /// Leaves a new process no burst, and its first report a random `share` of the interval after `start_time`. All peers
    /// may have restarted, and would each report the predecessors of the others.
    pub fn exhaust_budget(&mut self, start_time: Time, directory: &Directory, share: f32) {
        let interval = get_report_interval(directory);
        self.report_budget.charge_cost(start_time, interval * REPORT_BURST_COUNT + interval.mul_f32(share));
    }

    pub fn clear_suspicion(&mut self, endpoint: Endpoint) {
        self.entries.retain(|entry| entry.endpoint != endpoint);
    }

    /// Schedules the recent suspicions again, for a new leader.
    pub fn repeat_reports(&mut self, now: Time) {
        for entry in self.entries.iter_mut().filter(|entry| now - entry.evidence_time <= EVIDENCE_LIFETIME) {
            (entry.is_pending, entry.backoff) = (true, Backoff::default());
        }
    }

    /// Returns the processes to report now, and the longest of their answer delays.
    pub fn poll_batch(&mut self, now: Time, directory: &Directory) -> Option<(Vec<Endpoint>, Duration)> {
        self.entries
            .retain(|entry| directory.is_live(entry.endpoint) && now - entry.evidence_time < SUSPICION_LIFETIME);
        self.poll_timeout().filter(|&time| time <= now)?;
        let interval = get_report_interval(directory);
        let burst = (interval * REPORT_BURST_COUNT).max(MIN_BATCH_INTERVAL * REPORT_BURST_COUNT);
        self.next_batch_time =
            now + MIN_BATCH_INTERVAL.max(BATCH_INTERVAL_PER_PEER * directory.live_peer_count() as u32);
        let (mut endpoints, mut answer_delay) = (Vec::new(), Duration::ZERO);
        for entry in self.entries.iter_mut().filter(|entry| entry.is_pending) {
            if !self.report_budget.try_charge_cost(now, interval, burst) {
                // If the peer stays silent, new evidence comes.
                entry.is_pending = false;
                continue;
            }
            (entry.is_pending, entry.next_report_time) =
                (false, now + entry.backoff.next_delay(FIRST_REPEAT_INTERVAL, MAX_REPEAT_INTERVAL));
            answer_delay = answer_delay.max(entry.answer_delay);
            endpoints.push(entry.endpoint);
        }
        (!endpoints.is_empty()).then_some((endpoints, answer_delay))
    }

    pub fn poll_timeout(&self) -> Option<Time> {
        self.entries.iter().any(|entry| entry.is_pending).then_some(self.next_batch_time)
    }
}
