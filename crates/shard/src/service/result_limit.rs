//! Keeps the remembered results of all sessions of the shard within their limit.

use super::Server;
use crate::state::entry::Entry;
use crate::state::hash_ordered_map::END_PREFIX;
use listcast_wire::PeerId;
use std::collections::BinaryHeap;

/// They take 32 bytes each. Only floors that do not rise can reach it.
const MAX_RESULT_COUNT: usize = crate::state::call_history::MAX_CALLER_CALL_COUNT;
/// Two counts are at least this many calls apart, or one call per caller.
const MIN_INTERVAL_CALL_COUNT: usize = 256;

impl Server<'_> {
    /// Counts the results once they may exceed the limit. The callers with the most then lose their longest idle sessions.
    pub(super) fn limit_session_results(&mut self) {
        if self.service.result_allowance > 0 || !self.state.header.has_version_6_rules() {
            return;
        }
        let callers = self.state.history.callers.iter_range(0..END_PREFIX);
        let callers = callers.map(|(&peer, caller)| (peer, caller.list_result_counts()));
        let mut callers: Vec<_> = callers.map(|(peer, counts)| (counts.iter().sum::<usize>(), peer, counts)).collect();
        let mut result_count: usize = callers.iter().map(|caller| caller.0).sum();
        let interval_count = MIN_INTERVAL_CALL_COUNT.max(callers.len());
        callers.retain(|_| result_count > MAX_RESULT_COUNT);
        let (mut callers, mut peers) = (BinaryHeap::from(callers), Vec::<PeerId>::new());
        while result_count > MAX_RESULT_COUNT
            && let Some((total_count, peer, mut counts)) = callers.pop()
        {
            let count = counts.remove(0);
            result_count -= count;
            peers.push(peer);
            callers.extend((!counts.is_empty()).then_some((total_count - count, peer, counts)));
        }
        self.service.result_allowance = interval_count.max(MAX_RESULT_COUNT + 1 - result_count);
        if !peers.is_empty() {
            self.append_lazy_entry(Entry::ForgetSessions(peers));
        }
    }
}
