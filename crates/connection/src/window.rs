//! Decides whether a connection's next request goes to the peer, waits, or is refused.
//!
//! Waiting stops all later requests of the connection, so it is only worth it behind requests that are being answered. The requests of
//! a shard that answers nothing are therefore left out of the window.

use listcast_directory::ShardId;
use listcast_group::{GroupName, MAX_PAGE_BYTES, MAX_PAGE_LENGTH, MemberInfo, Operation};
use listcast_wire::Time;
use rustc_hash::FxHashMap;
use std::collections::hash_map::Entry;
use std::time::Duration;

/// The connections that have requests in flight divide this window equally, down to the minimum.
const SHARED_WINDOW_BYTES: usize = 4 << 20;
const MIN_WINDOW_BYTES: usize = 16 << 10;
/// The limit of a connection's requests, those of stalled shards included, as a multiple of its window.
const STALLED_WINDOW_MULTIPLE: usize = 4;
/// A shard that has answered no request of any connection for this time counts as stalled.
pub(crate) const STALL_TIMEOUT: Duration = Duration::from_millis(100);
/// At the limit, a stalled shard's requests wait for this time, which covers a failover. Then they are refused.
const REFUSAL_TIMEOUT: Duration = Duration::from_secs(2);
pub(crate) const MIN_REQUEST_BYTES: usize = 1 << 10;
/// A group's summary lists all its admins. One copy is no larger than the group, but further ones are charged.
pub(crate) const REPEATED_SHOW_BYTES: usize = 256 << 10;

#[derive(Debug, PartialEq, Eq)]
pub(crate) enum Decision {
    Submit,
    Wait,
    Refuse,
}

/// The shard that a request waits for, or `None` for any other command.
pub(crate) type Target = Option<ShardId>;

#[derive(Default)]
pub(crate) struct RequestWindow {
    total_bytes: usize,
    targets: FxHashMap<Target, TargetLoad>,
}

struct TargetLoad {
    byte_count: usize,
    /// The time of the last answer, or else of the first request.
    progress_time: Time,
}

impl RequestWindow {
    pub fn is_empty(&self) -> bool {
        self.total_bytes == 0
    }

    pub fn decide_request(&self, now: Time, target: Target, busy_connection_count: usize) -> Decision {
        let window_bytes = (SHARED_WINDOW_BYTES / busy_connection_count.max(1)).max(MIN_WINDOW_BYTES);
        if self.total_bytes < window_bytes {
            return Decision::Submit;
        }
        let stall_duration = self.targets.get(&target).map_or(Duration::ZERO, |load| now - load.progress_time);
        let has_room = if stall_duration < STALL_TIMEOUT {
            let progressing = self.targets.values().filter(|load| now - load.progress_time < STALL_TIMEOUT);
            // Each further shard that stalls would otherwise add a window.
            progressing.map(|load| load.byte_count).sum::<usize>() < window_bytes
                && (self.total_bytes < (STALLED_WINDOW_MULTIPLE + 1) * window_bytes
                    || !self.targets.contains_key(&target))
        } else {
            self.total_bytes < STALLED_WINDOW_MULTIPLE * window_bytes
        };
        match has_room {
            true => Decision::Submit,
            false if stall_duration < REFUSAL_TIMEOUT => Decision::Wait,
            false => Decision::Refuse,
        }
    }

    /// Notes that `target` has answered at `time`. This connection's requests may just be queued behind another's.
    pub fn record_progress(&mut self, target: Target, time: Time) {
        self.targets.entry(target).and_modify(|load| load.progress_time = load.progress_time.max(time));
    }

    pub fn add_request(&mut self, now: Time, target: Target, byte_count: usize) {
        self.total_bytes += byte_count;
        self.targets.entry(target).or_insert(TargetLoad { byte_count: 0, progress_time: now }).byte_count += byte_count;
    }

    pub fn remove_request(&mut self, target: Target, byte_count: usize) {
        self.total_bytes -= byte_count;
        let Entry::Occupied(mut load) = self.targets.entry(target) else { unreachable!("the request was added") };
        load.get_mut().byte_count -= byte_count;
        if load.get().byte_count == 0 {
            load.remove();
        }
    }
}

/// Returns the memory that `operation` or its response holds.
pub(crate) fn estimate_bytes(operation: &Operation) -> usize {
    let estimate_page = |limit: u32, item_bytes| MAX_PAGE_BYTES.min(limit.min(MAX_PAGE_LENGTH) as usize * item_bytes);
    let response_bytes = match *operation {
        Operation::ListMembers { limit, .. } | Operation::GetReceipts { limit, .. } => {
            estimate_page(limit, size_of::<MemberInfo>())
        }
        Operation::ReadMessages { limit, .. }
        | Operation::ReadMessagesBefore { limit, .. }
        | Operation::ReadState { limit, .. } => estimate_page(limit, 4 << 10),
        Operation::ListGroups(ref query) => estimate_page(query.limit, GroupName::MAX_BYTES),
        _ => 0,
    };
    MIN_REQUEST_BYTES.max(operation.get_heap_bytes() + response_bytes)
}

#[cfg(test)]
mod tests {
    use super::*;

    const STALLED: Target = Some(ShardId::ROOT);
    const HEALTHY: Target = None;

    /// Adds requests of 4 KiB while they are accepted. Returns their number, and the decision that ended them.
    fn fill_window(
        window: &mut RequestWindow,
        now: Time,
        target: Target,
        connection_count: usize,
    ) -> (usize, Decision) {
        let mut request_count = 0;
        while window.decide_request(now, target, connection_count) == Decision::Submit {
            window.add_request(now, target, 4096);
            request_count += 1;
        }
        (request_count, window.decide_request(now, target, connection_count))
    }

    #[test]
    fn slow_shard_holds_the_connection_back_without_a_refusal() {
        let (mut window, mut now) = (RequestWindow::default(), Time::default());
        assert_eq!(fill_window(&mut window, now, HEALTHY, 8), (128, Decision::Wait));
        for _ in 0..100 {
            now = now + STALL_TIMEOUT / 2;
            window.record_progress(HEALTHY, now);
            window.remove_request(HEALTHY, 4096);
            assert_eq!(fill_window(&mut window, now, HEALTHY, 8), (1, Decision::Wait));
        }
    }

    #[test]
    fn shard_that_answers_another_connection_is_not_stalled() {
        let (mut window, later) = (RequestWindow::default(), Time::default() + 2 * REFUSAL_TIMEOUT);
        fill_window(&mut window, Time::default(), HEALTHY, 8);
        window.record_progress(HEALTHY, later);
        assert_eq!(fill_window(&mut window, later, HEALTHY, 8), (0, Decision::Wait));
    }

    #[test]
    fn stalled_shard_reaches_its_limit_and_leaves_a_window_to_the_others() {
        let (mut window, start) = (RequestWindow::default(), Time::default());
        assert_eq!(fill_window(&mut window, start, STALLED, 1), (1024, Decision::Wait));
        assert_eq!(fill_window(&mut window, start + STALL_TIMEOUT, STALLED, 1), (3072, Decision::Wait));
        assert_eq!(fill_window(&mut window, start + REFUSAL_TIMEOUT, STALLED, 1), (0, Decision::Refuse));
        assert_eq!(fill_window(&mut window, start + REFUSAL_TIMEOUT, HEALTHY, 1), (1024, Decision::Wait));
    }
}
