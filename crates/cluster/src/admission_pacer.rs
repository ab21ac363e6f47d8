//! Spreads the requests of restarted peers over the time that the leader needs to admit them. See `journal/admission-pacing.md`.
//!
//! Overloaded controllers cannot tell a peer to wait, because the handshake for that answer is their load. So the peer estimates
//! the number of waiting peers from a random sample of its directory. A peer that restarts alone waits for one round trip.

use crate::ClusterMessage;
use crate::outbox::{Outbox, create_address_recipient};
use crate::retry::Retry;
use listcast_directory::Directory;
use listcast_wire::{Backoff, PeerId, Time};
use rand::RngExt;
use std::net::SocketAddr;
use std::time::Duration;

/// The waiting peers together send one request in this time. A cold start of 150,000 peers had that rate.
const REQUEST_INTERVAL: Duration = Duration::from_micros(400);
/// The leader's queue of hellos holds the first requests of a smaller cluster.
const MIN_PACED_PEER_COUNT: usize = 4096;
const QUERIES_PER_ROUND: u32 = 4;
/// With fewer answers, all peers are assumed to wait.
const MIN_ANSWER_COUNT: u32 = QUERIES_PER_ROUND - 1;
/// The backoff of the rounds while there is no estimate.
const FIRST_ROUND_DELAY: Duration = Duration::from_millis(500);
/// At this frequency, the rounds that find no waiting peer by chance add at most a third to the rate of requests.
const ROUNDS_PER_PERIOD: u32 = 4;
/// Each silence halves the rate, because the leader may be slower than [`REQUEST_INTERVAL`] assumes.
const MAX_SILENCE_COUNT: u32 = 4;

/// A request that is due, and the answers that the sampled peers have given since then.
struct DelayedRequest {
    due_time: Time,
    /// The delay if all peers wait.
    max_delay: Duration,
    rounds: Retry,
    answer_count: u32,
    waiting_count: u32,
    /// The admitted peers of the latest round, if the round began with an estimate.
    round_admitted_count: Option<u32>,
}

impl DelayedRequest {
    fn get_waiting_share(&self) -> Option<f64> {
        match self.round_admitted_count {
            Some(QUERIES_PER_ROUND..) => Some(0.0),
            _ if self.answer_count < MIN_ANSWER_COUNT => None,
            _ => Some(f64::from(self.waiting_count) / f64::from(self.answer_count)),
        }
    }

    fn get_send_time(&self) -> Time {
        self.due_time + self.max_delay.mul_f64(self.get_waiting_share().unwrap_or(1.0))
    }

    fn send_due_queries(&mut self, now: Time, period: Duration, directory: &Directory, outbox: &mut Outbox) {
        let (has_estimate, max_delay) = (self.get_waiting_share().is_some(), period / ROUNDS_PER_PERIOD);
        let get_delay =
            |round| if has_estimate { max_delay } else { Backoff::compute_delay(FIRST_ROUND_DELAY, max_delay, round) };
        if let Some(round) = self.rounds.poll_attempt_with_delay(now, get_delay, &mut outbox.random) {
            self.round_admitted_count = (has_estimate && round > 1).then_some(0);
            (0..QUERIES_PER_ROUND).for_each(|_| query_random_peer(directory, outbox));
        }
    }
}

/// Delays the first request for admission, and each one that follows a silence.
pub(crate) struct AdmissionPacer {
    /// The time in which the leader admits all peers.
    period: Duration,
    delayed_request: Option<DelayedRequest>,
    /// The delayed requests that were sent since a controller last reported that there is no leader. `None` before the first.
    silence_count: Option<u32>,
    /// Whether the next request continues an exchange with the controllers.
    is_invited: bool,
    /// A request is followed through one redirect. More would repeat it for as long as any controller answers.
    can_follow_redirect: bool,
    /// The estimate when the last delayed request was sent.
    waiting_share: f64,
}

impl AdmissionPacer {
    /// Returns `None` if the stored `directory` is small, or if its leader cannot ping the peer, as a forced recovery does.
    pub fn new(directory: &Directory, peer_id: &PeerId, address: SocketAddr) -> Option<Self> {
        let record = directory.get_peer(directory.find_index(peer_id)?)?;
        let peer_count = directory.peer_count();
        (peer_count >= MIN_PACED_PEER_COUNT && record.address == address && directory.is_version_6_active()).then(
            || Self {
                period: REQUEST_INTERVAL * peer_count as u32,
                delayed_request: None,
                silence_count: None,
                is_invited: false,
                can_follow_redirect: false,
                waiting_share: 0.0,
            },
        )
    }

    /// Returns whether the request that is due may be sent now. If not, it sends the queries that are due.
    pub fn try_release_request(&mut self, now: Time, directory: &Directory, outbox: &mut Outbox) -> bool {
        if !std::mem::take(&mut self.is_invited) {
            // The first delay is random. The later ones keep that order, and so the rate.
            let request = self.delayed_request.get_or_insert_with(|| DelayedRequest {
                due_time: now,
                max_delay: match self.silence_count {
                    None => self.period.mul_f64(outbox.random.random()),
                    Some(count) => self.period * (1 << count),
                },
                rounds: Retry::new(now),
                answer_count: 0,
                waiting_count: 0,
                round_admitted_count: None,
            });
            if now < request.get_send_time() {
                request.send_due_queries(now, self.period, directory, outbox);
                return false;
            }
            (self.can_follow_redirect, self.waiting_share) = (true, request.get_waiting_share().unwrap_or(1.0));
            self.silence_count = Some(MAX_SILENCE_COUNT.min(self.silence_count.unwrap_or(0) + 1));
        }
        self.delayed_request = None;
        true
    }

    /// Returns how long the admission of the other waiting peers takes, as of the last delayed request.
    pub fn estimate_remaining_duration(&self) -> Duration {
        self.period.mul_f64(self.waiting_share)
    }

    pub fn record_answer(&mut self, is_admitted: bool) {
        if let Some(request) = &mut self.delayed_request {
            request.answer_count = request.answer_count.saturating_add(1);
            request.waiting_count = request.waiting_count.saturating_add(u32::from(!is_admitted));
            request.round_admitted_count =
                request.round_admitted_count.map(|count| count.saturating_add(u32::from(is_admitted)));
        }
    }

    /// Records a redirect from another peer.
    pub fn handle_redirect(&mut self, has_leader: bool) {
        if has_leader {
            self.is_invited |= std::mem::take(&mut self.can_follow_redirect);
        } else {
            self.silence_count = self.silence_count.and(Some(0));
        }
    }

    /// Records any message from the leader.
    pub fn handle_leader_message(&mut self) {
        self.is_invited = true;
    }

    /// Returns `None` unless a request is delayed.
    pub fn poll_timeout(&self) -> Option<Time> {
        let request = self.delayed_request.as_ref()?;
        request.rounds.deadline().map(|deadline| deadline.min(request.get_send_time()))
    }
}

fn query_random_peer(directory: &Directory, outbox: &mut Outbox) {
    let endpoint = directory.choose_live_peer(outbox.random.random());
    if let Some(record) = endpoint.and_then(|endpoint| directory.get_peer(endpoint.index)) {
        outbox.send_to_peer(create_address_recipient(record.address), ClusterMessage::QueryAdmission);
    }
}
