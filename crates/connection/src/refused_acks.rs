//! Keeps a flush from confirming an ack with an ID that its shard's outage or overload has left without an effect.

use crate::{CommandResult, ConnectionId};
use listcast_group::{ErrorCode, EventId, GroupName, Operation, OperationError, Outcome, Request, Sequence};
use listcast_peer::Peer;
use rustc_hash::FxHashMap;
use std::collections::BTreeMap;

/// Beyond this total, the source with the most refusals loses them, and each of its flushes fails.
pub const MAX_REFUSAL_COUNT: usize = 1 << 18;

/// The arguments of an ack.
pub type Ack = (GroupName, Sequence, EventId);

#[derive(Default)]
struct Refusals {
    /// Each with the lowest sequence of the later acks that cover it.
    acks: BTreeMap<Ack, Option<Sequence>>,
    has_overflow: bool,
}

/// The refused acks of each *source*, which is a connection or the embedded application, until another ack covers them.
#[derive(Default)]
pub(crate) struct RefusedAcks {
    /// The unanswered acks, by token.
    calls: FxHashMap<u64, Ack>,
    /// The results of the unanswered flushes that have started after a refusal, by token.
    flush_errors: FxHashMap<u64, OperationError>,
    sources: FxHashMap<ConnectionId, Refusals>,
    refusal_count: usize,
}

/// Returns the arguments of `request` if it is an ack.
pub fn get_ack(request: &Request) -> Option<Ack> {
    let Operation::Ack { sequence, event_id } = request.operation else { return None };
    Some((request.group.clone(), sequence, event_id))
}

impl RefusedAcks {
    pub fn observe_request(&mut self, source: ConnectionId, token: u64, request: &Request) {
        if let Some(ack) = get_ack(request) {
            self.observe_ack(source, &ack.0, ack.1, ack.2);
            self.calls.insert(token, ack);
        }
    }

    /// A flush does not wait for later acks, so those cannot make it succeed.
    pub fn observe_flush(&mut self, peer: &Peer, source: ConnectionId, token: u64) {
        self.remove_covered_acks(peer, source);
        self.flush_errors.extend(self.find_error(source).map(|error| (token, error)));
    }

    /// Takes the `result` of the command `token`, and returns it, or an error in place of a flush's success.
    pub fn check_result(&mut self, source: ConnectionId, token: u64, result: CommandResult) -> CommandResult {
        let Some(ack) = self.calls.remove(&token) else {
            let error = self.flush_errors.remove(&token);
            return result.and_then(|reply| error.map_or(Ok(reply), Err));
        };
        match &result {
            // The peer goes on saving an ack whose outcome is unknown.
            Ok(_) | Err(OperationError { outcome: Outcome::Unknown, .. }) => {
                self.observe_ack(source, &ack.0, ack.1, ack.2)
            }
            Err(error) => {
                self.revoke_ack(source, &ack.0, ack.1);
                if matches!(error.code, ErrorCode::Unavailable | ErrorCode::Overloaded) {
                    self.record_refusal(source, ack);
                    return result;
                }
            }
        }
        // A repetition of this ack would change nothing.
        let removed = self.sources.get_mut(&source).and_then(|refusals| refusals.acks.remove(&ack));
        self.refusal_count -= usize::from(removed.is_some());
        result
    }

    /// Forgets a command that gets no answer.
    pub fn remove_command(&mut self, token: u64) {
        self.calls.remove(&token);
        self.flush_errors.remove(&token);
    }

    pub fn remove_source(&mut self, source: ConnectionId) {
        self.refusal_count -= self.sources.remove(&source).map_or(0, |refusals| refusals.acks.len());
    }

    /// Takes a request that the dispatcher refuses before it reaches the peer.
    pub fn observe_refusal(&mut self, source: ConnectionId, request: &Request) {
        get_ack(request).into_iter().for_each(|ack| self.record_refusal(source, ack));
    }

    pub fn record_refusal(&mut self, source: ConnectionId, ack: Ack) {
        self.refusal_count += usize::from(self.sources.entry(source).or_default().acks.insert(ack, None).is_none());
        if self.refusal_count > MAX_REFUSAL_COUNT
            && let Some(largest) = self.sources.values_mut().max_by_key(|refusals| refusals.acks.len())
        {
            self.refusal_count -= std::mem::take(&mut largest.acks).len();
            largest.has_overflow = true;
        }
    }

    /// Takes an ack that covers the lower refused ones unless [`Self::revoke_ack`] follows.
    pub fn observe_ack(&mut self, source: ConnectionId, group: &GroupName, sequence: Sequence, event_id: EventId) {
        for (_, covering_sequence) in self.iter_refusals(source, group, sequence).filter(|(ack, _)| ack.2 <= event_id) {
            *covering_sequence = Some(covering_sequence.map_or(sequence, |lowest| lowest.min(sequence)));
        }
    }

    /// Takes the refusal of an ack of `sequence`, which therefore covers nothing.
    pub fn revoke_ack(&mut self, source: ConnectionId, group: &GroupName, sequence: Sequence) {
        for (_, covering_sequence) in self.iter_refusals(source, group, sequence) {
            covering_sequence.take_if(|lowest| *lowest == sequence);
        }
    }

    fn iter_refusals(
        &mut self,
        source: ConnectionId,
        group: &GroupName,
        max_sequence: Sequence,
    ) -> impl Iterator<Item = (&Ack, &mut Option<Sequence>)> {
        self.sources.get_mut(&source).into_iter().flat_map(move |refusals| {
            refusals.acks.range_mut((group.clone(), 0, 0)..=(group.clone(), max_sequence, EventId::MAX))
        })
    }

    /// Forgets the refusals of `source` that the acks of any source have covered.
    pub fn remove_covered_acks(&mut self, peer: &Peer, source: ConnectionId) {
        if let Some(refusals) = self.sources.get_mut(&source) {
            self.refusal_count -=
                refusals.acks.extract_if(.., |ack, _| peer.is_acknowledged(&ack.0, ack.1, ack.2)).count();
        }
    }

    /// Returns the error for a flush of `source` that has saved all other acks. Its code says that a retry cannot succeed.
    pub fn find_error(&self, source: ConnectionId) -> Option<OperationError> {
        let refusals = self.sources.get(&source)?;
        let message = if refusals.has_overflow {
            format!("over {MAX_REFUSAL_COUNT} acks were refused; repeat them on a new connection")
        } else {
            let ((group, sequence, event_id), _) =
                refusals.acks.iter().rfind(|(_, covering_sequence)| covering_sequence.is_none())?;
            format!(
                "the ack of group {group:?} with sequence {sequence} and event_id {event_id} was refused; repeat it"
            )
        };
        Some(OperationError::unknown(ErrorCode::InvalidRequest, message))
    }
}
