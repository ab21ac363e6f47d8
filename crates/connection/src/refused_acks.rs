//! Keeps a flush from confirming an ack with an ID that its shard's outage or overload has left without an effect.

use crate::CommandResult;
use listcast_group::{ErrorCode, EventId, GroupName, Operation, OperationError, Outcome, Request, Sequence};
use rustc_hash::FxHashMap;

/// Beyond this many groups, the next flush fails even if later acks have covered them all.
const MAX_GROUP_COUNT: usize = 64;

/// The acks of one connection, or of the embedded application.
#[derive(Default)]
pub(crate) struct RefusedAcks {
    /// The unanswered acks, by token.
    calls: FxHashMap<u64, (GroupName, Sequence, EventId)>,
    /// The refused ones that no later ack has covered, and no flush has reported.
    positions: FxHashMap<GroupName, (Sequence, EventId)>,
    has_overflow: bool,
}

impl RefusedAcks {
    pub fn observe_request(&mut self, token: u64, request: &Request) {
        if let Operation::Ack { sequence, event_id } = request.operation {
            self.calls.insert(token, (request.group.clone(), sequence, event_id));
        }
    }

    pub fn observe_result(&mut self, token: u64, result: &CommandResult) {
        let Some((group, sequence, event_id)) = self.calls.remove(&token) else { return };
        match result {
            // The peer goes on saving an ack whose outcome is unknown.
            Ok(_) | Err(OperationError { outcome: Outcome::Unknown, .. }) => {
                self.observe_ack(&group, sequence, event_id)
            }
            Err(OperationError { code: ErrorCode::Unavailable | ErrorCode::Overloaded, .. }) => {
                self.record_refusal(group, sequence, event_id)
            }
            Err(_) => {}
        }
    }

    /// Takes a request that the dispatcher refuses before it reaches the peer.
    pub fn observe_refusal(&mut self, request: &Request) {
        if let Operation::Ack { sequence, event_id } = request.operation {
            self.record_refusal(request.group.clone(), sequence, event_id);
        }
    }

    fn record_refusal(&mut self, group: GroupName, sequence: Sequence, event_id: EventId) {
        if self.positions.len() >= MAX_GROUP_COUNT {
            self.has_overflow = true;
            return;
        }
        let position = self.positions.entry(group).or_default();
        *position = (position.0.max(sequence), position.1.max(event_id));
    }

    pub fn observe_ack(&mut self, group: &GroupName, sequence: Sequence, event_id: EventId) {
        if self.positions.get(group).is_some_and(|position| *position <= (sequence, event_id)) {
            self.positions.remove(group);
        }
    }

    pub fn has_refusal(&self) -> bool {
        self.has_overflow || !self.positions.is_empty()
    }

    /// Returns [`Self::has_refusal`] for a flush, which reports them.
    pub fn take_refusals(&mut self) -> bool {
        std::mem::take(&mut self.has_overflow) | !std::mem::take(&mut self.positions).is_empty()
    }
}
