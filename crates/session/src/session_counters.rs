//! Refuses a session counter that is used again for a group of another shard, since each shard sees only its own calls.

use listcast_group::{
    MAX_SESSION_CALL_COUNT, MAX_SESSION_COUNT, OperationError, Refusal, RefusalReason, Request, SessionId,
};
use serde::{Deserialize, Serialize};
use std::collections::VecDeque;

/// The counters from the session's floor on, in order, each with the hash of its group. Groups with equal hashes are in
/// one shard, which tells them apart.
type Counters = VecDeque<(u64, u64)>;

/// The counters of the client sessions, least recently used first. They stay true for good, because no session ID recurs,
/// so a later process may start with those of any earlier one.
#[derive(Default, Serialize, Deserialize)]
pub struct SessionCounters(VecDeque<(SessionId, Counters)>);

impl SessionCounters {
    /// Returns whether no request has had a session.
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Records the session counter of `request`, unless a request for another group has used it.
    pub(crate) fn record_request(&mut self, request: &Request) -> Result<(), OperationError> {
        let Some(tag) = request.session.filter(|_| !request.operation.is_repeatable()) else { return Ok(()) };
        let index = self.0.iter().rposition(|(id, _)| *id == tag.id);
        let session = index.and_then(|index| self.0.remove(index)).unwrap_or((tag.id, Counters::new()));
        self.0.drain(..self.0.len().saturating_sub(MAX_SESSION_COUNT - 1));
        let ((_, counters), group_hash) = (self.0.push_back_mut(session), request.group.get_hash());
        let position = match counters.back() {
            Some(&(last, _)) if last >= tag.counter => {
                counters.binary_search_by_key(&tag.counter, |(counter, _)| *counter)
            }
            _ => Err(counters.len()),
        };
        match position {
            Ok(index) if counters[index].1 != group_hash => {
                return Err(Refusal::from(RefusalReason::CounterReused).into_error(&request.group));
            }
            Ok(_) => {}
            Err(index) => counters.insert(index, (tag.counter, group_hash)),
        }
        let obsolete_count = counters.iter().take_while(|(counter, _)| *counter < tag.floor.min(tag.counter)).count();
        counters.drain(..obsolete_count.max(counters.len().saturating_sub(MAX_SESSION_CALL_COUNT)));
        if counters.capacity() > 4 * counters.len() + 1024 {
            counters.shrink_to(2 * counters.len());
        }
        Ok(())
    }
}
