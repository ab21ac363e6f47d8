//! Election and heartbeat timers.

use super::message::{LogCondition, bind_vote};
use super::replica::{Follower, Replica};
use crate::state::{RaftId, RunId};
use listcast_directory::control::Sender;
use listcast_wire::Time;
use raft::StateRole;
use raft::eraftpb::{Message, MessageType};
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use std::collections::BTreeMap;
use std::time::Duration;

const HEARTBEAT_INTERVAL: Duration = Duration::from_millis(75);
const MIN_ELECTION_TIMEOUT: Duration = Duration::from_millis(300);
/// Voters time out one after another, this far apart, so that votes rarely split even between distant sites.
const ELECTION_STAGGER: Duration = Duration::from_millis(45);
/// A follower ignores pre-vote requests for this long after it has heard the leader.
const LEADER_LEASE: Duration = Duration::from_millis(200);
/// A leader that has not heard a majority for this long steps down.
const QUORUM_TIMEOUT: Duration = Duration::from_millis(1200);
const TRANSFER_TIMEOUT: Duration = Duration::from_secs(1);
/// The election timeout is at least this multiple of the longest recent gap between a leader's messages, up to
/// `MAX_STRETCHED_TIMEOUT`. On a machine that is short of CPU, a new leader would be just as late.
const CONTACT_GAP_MULTIPLE: u32 = 3;
const MAX_STRETCHED_TIMEOUT: Duration = Duration::from_millis(2500);
/// The longest recent gap shrinks by this fraction of the time that passes.
const CONTACT_GAP_DECAY_DIVISOR: u32 = 20;
/// The election timeout doubles at most this many times.
const MAX_BACKOFF_EXPONENT: u32 = 3;
const WARNING_INTERVAL: Duration = Duration::from_secs(30);

pub(super) struct Election {
    /// The next heartbeat of a leader, or the next campaign of any other member.
    pub deadline: Time,
    /// The last leader other than this member.
    pub last_leader_id: RaftId,
    /// The runs that were known when the campaign of this term began, or that were enrolled since.
    pub authorized_runs: BTreeMap<RaftId, RunId>,
    role: (StateRole, u64),
    lease_deadline: Time,
    last_contact_time: Time,
    max_contact_gap: Duration,
    transfer_deadline: Time,
    next_warning_time: Time,
    backoff_exponent: u32,
    /// Votes that raft-rs does not see until they form a safe quorum.
    pub withheld_votes: BTreeMap<RaftId, (LogCondition, Message)>,
    random: SmallRng,
}

impl Election {
    pub fn new(now: Time, random_seed: u64) -> Self {
        Self {
            deadline: now,
            last_leader_id: 0,
            authorized_runs: BTreeMap::new(),
            role: (StateRole::Follower, 0),
            lease_deadline: now,
            last_contact_time: now,
            max_contact_gap: Duration::ZERO,
            transfer_deadline: now,
            next_warning_time: now,
            backoff_exponent: 0,
            withheld_votes: BTreeMap::new(),
            random: SmallRng::seed_from_u64(random_seed),
        }
    }

    /// Returns `true` at most once per `WARNING_INTERVAL`.
    pub fn take_warning_permit(&mut self, now: Time) -> bool {
        let is_due = now >= self.next_warning_time;
        if is_due {
            self.next_warning_time = now + WARNING_INTERVAL;
        }
        is_due
    }
}

impl Replica {
    pub(super) fn reset_election_timer(&mut self, now: Time) {
        let is_earlier_voter = |&id: &RaftId| id < self.options.raft_id && id != self.election.last_leader_id;
        let rank = self.iter_voters().filter(is_earlier_voter).count() as u32;
        let jitter = ELECTION_STAGGER.mul_f32(self.election.random.random_range(0.0..0.5));
        let backoff = MIN_ELECTION_TIMEOUT * (1 << self.election.backoff_exponent);
        let timeout = backoff.max(self.election.max_contact_gap * CONTACT_GAP_MULTIPLE)
            + jitter * (1 << self.election.backoff_exponent)
            + ELECTION_STAGGER * rank;
        self.election.deadline = now + if self.is_sole_voter() { 2 * HEARTBEAT_INTERVAL } else { timeout };
    }

    pub(super) fn record_leader_contact(&mut self, now: Time) {
        let gap = now - std::mem::replace(&mut self.election.last_contact_time, now);
        let decayed_gap = self.election.max_contact_gap.saturating_sub(gap / CONTACT_GAP_DECAY_DIVISOR);
        let is_same_leader = self.election.last_leader_id == self.node.raft.leader_id;
        let counted_gap =
            if is_same_leader { gap.min(MAX_STRETCHED_TIMEOUT / CONTACT_GAP_MULTIPLE) } else { Duration::ZERO };
        self.election.max_contact_gap = decayed_gap.max(counted_gap);
        self.election.last_leader_id = self.node.raft.leader_id;
        self.election.lease_deadline = now + LEADER_LEASE;
        self.election.backoff_exponent = 0;
        self.reset_election_timer(now);
    }

    /// Reacts to a change of role or term in raft-rs.
    pub(super) fn observe_role(&mut self, now: Time) {
        let role = (self.node.raft.state, self.node.raft.term);
        let previous_role = std::mem::replace(&mut self.election.role, role);
        if previous_role == role {
            return;
        }
        self.election.withheld_votes.clear();
        self.followers.clear();
        self.transfers.clear_outgoing();
        if role.0 != StateRole::Leader || previous_role.0 != StateRole::Candidate {
            self.election.authorized_runs = self.contacts.iter().map(|(&id, contact)| (id, contact.run_id)).collect();
        }
        if role.0 == StateRole::Leader {
            // The first entry of this term carries every commit that this member has applied.
            self.pending_removal = None;
            tracing::info!(term = role.1, "this controller is the leader");
            (self.is_current, self.election.backoff_exponent, self.election.deadline) = (true, 0, now);
        } else {
            self.reset_election_timer(now);
        }
    }

    pub(super) fn handle_vote_request(&mut self, now: Time, candidate: &Sender, request: Message) {
        let queued_count = self.node.raft.msgs.len();
        match request.msg_type {
            MessageType::MsgRequestPreVote => self.handle_pre_vote_request(now, request),
            _ => self.step_message(now, request),
        }
        self.node.raft.msgs.iter_mut().skip(queued_count).for_each(|vote| bind_vote(vote, candidate));
    }

    fn handle_pre_vote_request(&mut self, now: Time, mut request: Message) {
        if self.is_leader() || now < self.election.lease_deadline {
            return;
        }
        let log = &self.node.raft.raft_log;
        let is_granted = request.term > self.get_term() && log.is_up_to_date(request.index, request.log_term);
        // Deferring to a candidate avoids a split vote. One that has already failed could defer the others forever.
        if is_granted && std::mem::take(&mut self.election.lease_deadline) > Time::default() {
            self.reset_election_timer(now);
        }
        // raft-rs would repeat its vote in this term, which a rolled-back candidate may have led. It rejects an older term.
        if request.term == self.get_term() && request.term > 1 {
            request.term -= 1;
        }
        self.step_message(now, request);
    }

    pub(super) fn run_election_timer(&mut self, now: Time) {
        if now < self.election.deadline {
            return;
        }
        if self.is_leader() {
            return self.send_heartbeats(now);
        }
        let is_log_durable = self.pending_writes.is_empty() && !self.node.has_ready();
        self.node.raft.leader_id = raft::INVALID_ID;
        let max_exponent = if self.node.raft.state == StateRole::Candidate { MAX_BACKOFF_EXPONENT } else { 1 };
        if self.node.raft.state != StateRole::Follower && self.election.backoff_exponent < max_exponent {
            self.election.backoff_exponent += 1;
        }
        if self.is_awaiting_learner() {
            if !self.is_awaiting_rollback_check(now) && self.election.take_warning_permit(now) {
                tracing::warn!(
                    "no other peer answers, and this controller's log may be old; start the other storage nodes or, if \
                     they are permanently lost, restart this one with --force-controller-vote"
                );
            }
        } else if self.lacks_announced_version() {
            if self.is_voter() && self.election.take_warning_permit(now) {
                tracing::warn!(
                    "this controller's log is older than the peers' directory; waiting for one with a newer log"
                );
            }
        } else if self.is_voter() && is_log_durable && !self.is_awaiting_rollback_check(now) {
            self.warn_if_votes_are_unsafe(now);
            self.election.withheld_votes.clear();
            if let Err(error) = self.node.campaign() {
                tracing::debug!(%error, "could not start an election");
            }
        }
        self.reset_election_timer(now);
        self.observe_role(now);
    }

    fn send_heartbeats(&mut self, now: Time) {
        self.election.deadline = now + if self.get_members().len() > 1 { HEARTBEAT_INTERVAL } else { QUORUM_TIMEOUT };
        if now > self.election.transfer_deadline {
            self.node.raft.abort_leader_transfer();
        }
        self.update_followers(now);
        self.expire_snapshot_transfers(now);
        self.node.ping();
        self.check_quorum(now);
    }

    /// Brings the follower records in line with the configuration and the replication progress.
    pub(super) fn update_followers(&mut self, now: Time) {
        let raft = &self.node.raft;
        self.followers.retain(|&raft_id, _| raft.prs().get(raft_id).is_some());
        for (&raft_id, progress) in raft.prs().iter().filter(|&(&raft_id, _)| raft_id != raft.id) {
            let follower = self.followers.entry(raft_id).or_insert(Follower {
                last_response_time: now,
                last_progress_time: now,
                matched_index: 0,
                has_restarted: false,
            });
            if progress.matched > follower.matched_index || progress.matched == raft.raft_log.last_index() {
                (follower.matched_index, follower.last_progress_time) = (progress.matched, now);
            }
        }
    }

    /// Steps down unless a majority follows this leader.
    pub(super) fn check_quorum(&mut self, now: Time) {
        let is_lost =
            |follower: &Follower| follower.has_restarted || now - follower.last_response_time > QUORUM_TIMEOUT;
        let lost_count = self.iter_voters().filter(|id| self.followers.get(id).is_some_and(is_lost)).count();
        if 2 * lost_count >= self.iter_voters().count() {
            tracing::warn!(lost_count, "the controller leader has lost its majority and steps down");
            self.node.raft.become_follower(self.get_term(), raft::INVALID_ID);
            self.observe_role(now);
        }
    }

    /// Returns whether a majority of the voters other than `excluded_id` has answered this leader after `time`.
    pub fn has_majority_without(&self, excluded_id: RaftId, time: Time) -> bool {
        let has_answered = |raft_id: &RaftId| {
            *raft_id == self.options.raft_id
                || self.followers.get(raft_id).is_some_and(|follower| follower.last_response_time > time)
        };
        let iter_others = || self.iter_voters().filter(|&raft_id| raft_id != excluded_id);
        2 * iter_others().filter(has_answered).count() > iter_others().count()
    }

    /// Starts handing the leadership to the voter `raft_id`, unless a transfer is running or has just failed.
    pub fn transfer_leadership(&mut self, now: Time, raft_id: RaftId) {
        if now > self.election.transfer_deadline + HEARTBEAT_INTERVAL * 2 {
            self.election.transfer_deadline = now + TRANSFER_TIMEOUT;
            self.node.transfer_leader(raft_id);
        }
    }

    pub fn is_transferring_leadership(&self) -> bool {
        self.node.raft.lead_transferee.is_some()
    }
}
