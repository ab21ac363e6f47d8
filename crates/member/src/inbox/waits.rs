//! Waits until acks are saved. A durable ack, a flush and a drain are all the condition `saved >= target` for some groups.
//!
//! Reports are not answered, so a group with a target sends its ack with a fetch, whose answer shows `saved`.

use super::acks::{AckSource, NO_SUBSCRIBER, refuse_sequence};
use super::table::Key;
use super::team_acks::{Authorization, refuse_token};
use super::{Inbox, Notice};
use listcast_directory::Context;
use listcast_group::{
    ErrorCode, EventId, GroupName, Operation, OperationError, Position, Request, Response, Sequence,
    get_absence_ack_group,
};
use listcast_wire::{Time, Timers};
use rustc_hash::FxHashMap;
use std::collections::{BTreeMap, VecDeque};

/// A further durable ack takes effect, and is answered at once with an unknown outcome.
const MAX_DURABLE_ACK_COUNT: usize = 1 << 18;
/// Owns the targets of a round. The flushes of all groups share rounds, so their number does not multiply the targets.
const ROUND_TOKEN: u64 = u64::MAX;

struct DurableAck {
    key: Key,
    ack: (Sequence, EventId),
    source: AckSource,
    start_time: Time,
    deadline: Time,
    /// Whether the status that the group waits for was requested before the ack, and so cannot prove it invalid.
    follows_status_request: bool,
}

enum Flush {
    /// The groups that may still have a target of this flush.
    Groups(Vec<Key>),
    AwaitingRound,
    InRound,
}

#[derive(Default)]
pub(super) struct AckWaits {
    /// The position that each wait needs in each group. It is unknown while the group's acks are unverified.
    targets: BTreeMap<(Key, u64), Option<Position>>,
    durable_acks: FxHashMap<u64, DurableAck>,
    flushes: FxHashMap<u64, Flush>,
    /// The groups that may still have a target of the current round.
    round_keys: Vec<Key>,
    deadlines: Timers<u64>,
    results: VecDeque<(u64, Result<Response, OperationError>)>,
    /// The tokens that have left `durable_acks`.
    ended_tokens: Vec<u64>,
    /// The durable acks of groups in which this peer is owed nothing. They change no cursor, and the shard names the cause.
    void_acks: Vec<(u64, Request)>,
}

impl AckWaits {
    pub fn is_empty(&self) -> bool {
        self.durable_acks.is_empty() && self.flushes.is_empty()
    }

    pub fn has_target(&self, key: Key) -> bool {
        !self.targets.is_empty() && self.targets.range((key, 0)..=(key, u64::MAX)).next().is_some()
    }

    pub fn poll_timeout(&self) -> Option<Time> {
        self.deadlines.get_earliest()
    }

    pub fn check_invariants(&self) {
        for (token, ack) in &self.durable_acks {
            assert!(self.targets.contains_key(&(ack.key, *token)), "the durable ack {token} has no target");
        }
        for &(_, token) in self.targets.keys().filter(|(_, token)| *token != ROUND_TOKEN) {
            let has_wait = self.durable_acks.contains_key(&token) || self.flushes.contains_key(&token);
            assert!(has_wait, "a target belongs to the wait {token}, which has ended");
        }
    }

    fn remove_durable_ack(&mut self, token: u64) -> Option<DurableAck> {
        let ack = self.durable_acks.remove(&token)?;
        self.targets.remove(&(ack.key, token));
        self.deadlines.cancel(&token);
        self.ended_tokens.push(token);
        Some(ack)
    }
}

/// Removes the groups without a target of `token` from the end of `keys`. Returns whether none is left.
fn are_all_saved(targets: &BTreeMap<(Key, u64), Option<Position>>, keys: &mut Vec<Key>, token: u64) -> bool {
    while keys.pop_if(|key| !targets.contains_key(&(*key, token))).is_some() {}
    keys.is_empty()
}

impl Inbox {
    /// Applies an ack, and gives a result with `token` once that is saved. The ack outlives the timeout of `request`.
    pub fn ack_durably(
        &mut self,
        context: &Context,
        token: u64,
        request: &Request,
        (sequence, event_id): (Sequence, EventId),
    ) {
        let (now, group, deadline) = (context.now, &request.group, context.now + request.timeout);
        let token_id = request.token_id.filter(|_| context.directory.is_version_6_active());
        let source = AckSource { subscriber: NO_SUBSCRIBER, token_id };
        if let Err(error) = self.acks.check_capacity() {
            return self.waits.results.push_back((token, Err(error)));
        }
        let key = self.table.find_or_insert_key(group);
        let membership = &mut self.table.entries[key];
        let (ack, is_outdated) = ((membership.extend_ack(sequence, event_id), event_id), membership.is_outdated());
        // The caller may have learned of a message or an event from a result, before this process has.
        let is_verified = membership.has_intervals()
            && !membership.lacks_status()
            && !is_outdated
            && membership.resolve_sequence(ack.0) <= membership.head
            && event_id <= membership.status_index
            && self.acks.token_lease.authorize_ack(context, token_id, now) == Authorization::Granted;
        if is_verified {
            self.ack(context, source, group.as_str(), ack);
        } else {
            self.defer_new_ack(now, source, key, ack);
            if !is_outdated {
                self.require_current_status(key);
            }
        }
        if self.waits.durable_acks.len() >= MAX_DURABLE_ACK_COUNT {
            let message = format!("{MAX_DURABLE_ACK_COUNT} acks wait for their confirmation");
            return self.waits.results.push_back((token, Err(OperationError::unknown(ErrorCode::Overloaded, message))));
        }
        let membership = &mut self.table.entries[key];
        if is_verified && !membership.is_unsaved {
            let sequence = membership.resolve_sequence(ack.0);
            return self.waits.results.push_back((token, Ok(Response::Acked { sequence })));
        }
        self.waits.targets.insert((key, token), is_verified.then_some(membership.acknowledged));
        self.waits.durable_acks.insert(
            token,
            DurableAck { key, ack, source, start_time: now, deadline, follows_status_request: is_outdated },
        );
        self.waits.deadlines.set(token, deadline);
        self.mark_changed(key);
    }

    /// Gives [`Notice::AcksFlushed`] once the present acks of `groups`, or of all groups, are saved.
    pub fn flush_acks(&mut self, token: u64, deadline: Time, groups: Option<&[GroupName]>) {
        let flush = groups.map_or(Flush::AwaitingRound, |groups| {
            let mut keys = Vec::from_iter(groups.iter().filter_map(|group| self.table.find_key(group.as_str())));
            keys.retain(|&key| self.add_target(key, token));
            Flush::Groups(keys)
        });
        self.waits.flushes.insert(token, flush);
        self.waits.deadlines.set(token, deadline);
    }

    /// Makes the wait `token` need the present acks of a group. Returns false if those are saved, or it has a target there.
    fn add_target(&mut self, key: Key, token: u64) -> bool {
        let membership = &self.table.entries[key];
        let is_needed = membership.is_unsaved && !self.waits.targets.contains_key(&(key, token));
        if is_needed {
            self.waits.targets.insert((key, token), self.acks.is_verified(key).then_some(membership.acknowledged));
            self.mark_changed(key);
        }
        is_needed
    }

    /// Applies or refuses the durable acks that have waited for the group's status, which must be current.
    pub(super) fn verify_durable_acks(&mut self, context: &Context, key: Key) {
        let targets = self.waits.targets.range((key, 0)..=(key, u64::MAX)).filter(|(_, target)| target.is_none());
        for token in Vec::from_iter(targets.map(|((_, token), _)| *token)) {
            let Some(durable_ack) = self.waits.durable_acks.get_mut(&token) else { continue };
            let (membership, (sequence, event_id)) = (&mut self.table.entries[key], durable_ack.ack);
            let (resolved_sequence, head) = (membership.resolve_sequence(sequence), membership.head);
            let is_valid = membership.has_intervals() && resolved_sequence <= head;
            let DurableAck { source, start_time, .. } = *durable_ack;
            let authorization = self.acks.token_lease.authorize_ack(context, source.token_id, start_time);
            if let Authorization::Revoked(id) = authorization {
                self.waits.remove_durable_ack(token);
                self.waits.results.push_back((token, Err(refuse_token(id))));
            } else if (std::mem::take(&mut durable_ack.follows_status_request)
                && !(is_valid && event_id <= membership.status_index))
                || authorization == Authorization::Pending
            {
                self.defer_ack(start_time, source, key, (sequence, event_id));
                self.require_current_status(key);
            } else if is_valid {
                self.apply_ack(context, key, (resolved_sequence, event_id));
                self.waits.targets.insert((key, token), Some(self.table.entries[key].acknowledged));
            } else {
                let timeout = durable_ack.deadline - context.now;
                self.waits.remove_durable_ack(token);
                if membership.has_intervals() {
                    let error = refuse_sequence("ack", &membership.name, sequence, head);
                    self.waits.results.push_back((token, Err(OperationError { last_sequence: Some(head), ..error })));
                } else {
                    let request = Request::new(membership.name.clone(), Operation::Ack { sequence, event_id });
                    self.waits.void_acks.push((token, Request { timeout, token_id: source.token_id, ..request }));
                }
            }
        }
    }

    /// Removes the group's targets that are saved. Must follow the verification of its acks.
    pub(super) fn remove_saved_targets(&mut self, key: Key) {
        let (membership, is_verified) = (&mut self.table.entries[key], self.acks.is_verified(key));
        let (acknowledged, saved) = (membership.acknowledged, membership.saved);
        let is_saved = |_: &(Key, u64), target: &mut Option<Position>| {
            *target = target.or(is_verified.then_some(acknowledged));
            // A skip lowers the acks of undone events.
            target.is_some_and(|target| acknowledged.min(target) <= saved)
        };
        for ((_, token), _) in self.waits.targets.extract_if((key, 0)..=(key, u64::MAX), is_saved) {
            if let Some(DurableAck { ack, .. }) = self.waits.durable_acks.remove(&token) {
                self.waits.deadlines.cancel(&token);
                self.waits.ended_tokens.push(token);
                let sequence = membership.find_skipped_range(ack.0).map_or(ack.0, |range| range.0.saturating_sub(1));
                self.waits.results.push_back((token, Ok(Response::Acked { sequence })));
            }
        }
    }

    /// Ends the flushes that are complete and the waits whose timeout has passed, and starts the next round.
    pub(super) fn advance_waits(&mut self, now: Time) {
        let AckWaits { targets, flushes, round_keys, deadlines, .. } = &mut self.waits;
        let is_round_complete = are_all_saved(targets, round_keys, ROUND_TOKEN);
        let is_complete = |token: &u64, flush: &mut Flush| match flush {
            _ if self.absence.has_unsaved_acks() => false,
            Flush::Groups(keys) => are_all_saved(targets, keys, *token),
            Flush::AwaitingRound => self.acks.unsaved_group_count == 0,
            Flush::InRound => is_round_complete,
        };
        for (token, _) in flushes.extract_if(is_complete) {
            deadlines.cancel(&token);
            self.notices.push_back(Notice::AcksFlushed { token, result: Ok(()) });
        }
        let mut needs_round = false;
        for flush in flushes.values_mut().filter(|flush| is_round_complete && matches!(flush, Flush::AwaitingRound)) {
            (*flush, needs_round) = (Flush::InRound, true);
        }
        // While one shard holds up a round, the acks of the others are still saved at a drain.
        if needs_round || (self.acks.is_draining && self.waits.targets.len() < self.acks.unsaved_group_count) {
            let unsaved = self.table.entries.iter().filter(|(_, membership)| membership.is_unsaved);
            let mut keys = Vec::from_iter(unsaved.map(|(key, _)| key));
            keys.retain(|&key| self.add_target(key, ROUND_TOKEN));
            self.waits.round_keys.append(&mut keys);
        }
        while let Some(token) = self.waits.deadlines.pop_due(now) {
            if let Some(DurableAck { key, .. }) = self.waits.remove_durable_ack(token) {
                let message = format!("the ack of group {:?} was not confirmed in time", self.table.entries[key].name);
                self.waits.results.push_back((token, Err(OperationError::unknown(ErrorCode::Unavailable, message))));
            } else {
                self.fail_flush(token);
            }
        }
    }

    fn fail_flush(&mut self, token: u64) {
        let AckWaits { targets, flushes, round_keys, .. } = &mut self.waits;
        let keys: Vec<Key> = match flushes.remove(&token) {
            Some(Flush::Groups(keys)) => {
                keys.into_iter().filter(|&key| targets.remove(&(key, token)).is_some()).collect()
            }
            _ => round_keys.iter().copied().filter(|&key| targets.contains_key(&(key, ROUND_TOKEN))).collect(),
        };
        let absence_group = self.absence.has_unsaved_acks().then(get_absence_ack_group);
        let group_count = keys.len() + usize::from(absence_group.is_some());
        let mut groups = keys.iter().map(|&key| &self.table.entries[key].name).chain(&absence_group);
        let example = groups.next().map(|group| format!(", such as {group:?},")).unwrap_or_default();
        let message = format!("the acks of {group_count} groups{example} were not confirmed in time");
        let result = Err(OperationError::unknown(ErrorCode::Unavailable, message));
        self.notices.push_back(Notice::AcksFlushed { token, result });
    }

    /// Returns the next result of [`Self::ack_durably`].
    pub fn poll_ack_result(&mut self) -> Option<(u64, Result<Response, OperationError>)> {
        self.waits.results.pop_front()
    }

    /// Returns whether the durable ack `token` has neither a result nor a call yet.
    pub fn is_ack_waiting(&self, token: u64) -> bool {
        self.waits.durable_acks.contains_key(&token)
    }

    /// Returns a token for which [`Self::is_ack_waiting`] has ceased to hold.
    pub fn poll_ended_ack(&mut self) -> Option<u64> {
        self.waits.ended_tokens.pop()
    }

    /// Returns a durable ack whose result has to come from its shard.
    pub fn poll_void_ack(&mut self) -> Option<(u64, Request)> {
        self.waits.void_acks.pop()
    }
}
