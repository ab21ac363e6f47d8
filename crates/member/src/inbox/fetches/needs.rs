//! What a group must ask its shard for, and when.

use super::stream::Rank;
use super::{GroupFetch, Range, Target};
use crate::inbox::Inbox;
use crate::inbox::membership::CursorState;
use crate::inbox::table::Key;
use listcast_directory::{Context, SiteId};
use listcast_group::Sequence;
use listcast_group::delivery::MAX_MISSING_RANGE_COUNT;
use listcast_wire::Backoff;
use rand::RngExt;
use std::time::Duration;

/// The fetches of one group that are in flight together. It is enough for the largest window.
const MAX_REQUEST_COUNT: usize = 64;
/// The fetches that all members of a group together have in flight for the same holes, unless that is less than one each.
const MAX_SHARED_REQUEST_COUNT: usize = 4096;
/// If all members of a large group lack a message, they send 100,000 fetches a second until a multicast brings it.
const SPREAD_PER_MEMBER: Duration = Duration::from_micros(10);
/// Fewer messages of a large group do not fill the uplinks of its relays.
const MIN_BURST_LENGTH: u64 = 32;
const QUEUEING_PER_DOUBLING: Duration = Duration::from_millis(100);
/// On a slow host, every round trip includes the member's own delay, which does not reorder its multicasts.
const MAX_MULTICAST_SKEW: Duration = Duration::from_millis(1500);

/// The next step of a group's fetches.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Need {
    /// Everything is requested, or waits for a retry.
    Nothing,
    /// Multicasts may still bring what is missing.
    Delay,
    Fetch(Target),
    /// The request with this index must be sent again.
    Repeat(usize),
}

/// Returns the round-trip timeout of the farthest site.
fn get_longest_timeout(context: &Context) -> Duration {
    let sites = (0..context.directory.site_count()).map(|index| SiteId(index as u16));
    sites.map(|site| context.network.get_round_trip(site).get_timeout()).max().unwrap_or_default()
}

/// Returns the queueing delay as far as all neighbors show it. The network's follows the slowest one, and a member would wait
/// that long for each message that a slow sender or relay holds.
fn get_common_queueing_delay(context: &Context) -> Duration {
    context.network.queueing_delay.min(get_longest_timeout(context))
}

impl Inbox {
    /// Returns whether deliveries or acks wait for a status that is taken from now on.
    fn awaits_status(&self, key: Key) -> bool {
        let membership = &self.table.entries[key];
        membership.cursor_state == CursorState::Unverified || membership.is_outdated() || self.needs_confirmation(key)
    }

    pub(super) fn needs_status(&self, key: Key) -> bool {
        self.awaits_status(key) || self.table.entries[key].lacks_status()
    }

    /// Returns the first messages after `after` that the subscription needs and the buffers lack.
    pub(super) fn find_missing_range(&self, key: Key, mut after: Sequence) -> Option<Range> {
        let membership = &self.table.entries[key];
        self.subscriber.filter(|_| !membership.get_rare_fields().is_paused)?;
        if !membership.has_status() {
            let first = after.max(membership.delivered.sequence).checked_add(1)?;
            return self.buffers.find_missing_range(key, first, membership.head.max(membership.announced_sequence));
        }
        loop {
            let (first, last) = membership.find_owed_range(after)?;
            match self.buffers.find_missing_range(key, first, last) {
                None => after = last,
                range => return range,
            }
        }
    }

    /// Returns the first part of `range` that is still missing.
    pub(super) fn find_missing_part(&self, key: Key, (first, last): Range) -> Option<Range> {
        let (first, missing_last) = self.find_missing_range(key, first - 1)?;
        (first <= last).then_some((first, last.min(missing_last)))
    }

    pub(super) fn list_missing_ranges(&self, key: Key) -> Vec<Range> {
        let find_next = |&(_, last): &Range| self.find_missing_range(key, last);
        std::iter::successors(self.find_missing_range(key, 0), find_next).take(MAX_MISSING_RANGE_COUNT).collect()
    }

    /// Returns the first missing messages that no request of `fetch` includes.
    fn find_unrequested_range(&self, key: Key, fetch: &GroupFetch) -> Option<Range> {
        let (mut first, mut last) = self.find_missing_range(key, 0)?;
        for (requested_first, requested_last) in fetch.requests.iter().filter_map(|request| request.target.range) {
            if first < requested_first {
                return Some((first, last.min(requested_first - 1)));
            } else if requested_last >= last {
                (first, last) = self.find_missing_range(key, requested_last)?;
            } else {
                first = first.max(requested_last + 1);
            }
        }
        Some((first, last))
    }

    pub(super) fn find_need(&self, key: Key, fetch: &GroupFetch) -> Need {
        let membership = &self.table.entries[key];
        let is_large = membership.size_class.is_large();
        let is_due = |(first, _): Range| {
            (first <= membership.announced_sequence && fetch.lateness.is_zero()) || Some(first) <= fetch.due_sequence
        };
        if self.needs_status(key) && !fetch.requests.iter().any(|request| request.target.needs_commit) {
            let range = self.find_unrequested_range(key, fetch);
            // Without a status, the shard skips what is not owed, so the status and the messages take one round trip.
            let target = Target { range: range.filter(|_| !membership.has_status()), needs_commit: true };
            let is_due =
                !is_large || self.awaits_status(key) || fetch.due_sequence.is_some() || range.is_some_and(is_due);
            return if is_due { Need::Fetch(target) } else { Need::Delay };
        }
        if fetch.retry_time.is_some() {
            return Need::Nothing;
        }
        if let Some(index) = fetch.requests.iter().position(|request| request.deadline.is_none()) {
            // An answer that its range is lost has no effect while earlier messages are missing, so those go first.
            let is_earlier = |&range: &Range| Some(range) < fetch.requests[index].target.range && is_due(range);
            let range = self.find_unrequested_range(key, fetch).filter(is_earlier);
            return if range.is_some() {
                Need::Fetch(Target { range, needs_commit: false })
            } else {
                Need::Repeat(index)
            };
        }
        let sharing_count = if fetch.may_share_holes() { membership.size_class.get_member_count() } else { 1 };
        let max_count = (MAX_SHARED_REQUEST_COUNT / sharing_count as usize).clamp(1, MAX_REQUEST_COUNT);
        if fetch.requests.len() >= if membership.has_status() { max_count } else { 1 } {
            return Need::Nothing;
        }
        match self.find_unrequested_range(key, fetch) {
            None => Need::Nothing,
            Some(range) if is_due(range) => Need::Fetch(Target { range: Some(range), needs_commit: false }),
            Some(_) => Need::Delay,
        }
    }

    pub(super) fn rank_target(&self, key: Key, fetch: &GroupFetch, target: Target) -> Rank {
        let size = target.range.map_or(0, |(first, last)| (last - first + 1).ilog(4) as u8);
        match target.range {
            _ if target.needs_commit && self.needs_confirmation(key) => Rank::Confirmation,
            _ if fetch.is_live => Rank::Live(size),
            Some(_) => Rank::Idle(size),
            None if self.table.entries[key].has_status() && !self.is_idle_after_recovery(key) => Rank::Status,
            None => Rank::Verification,
        }
    }

    /// Returns a random delay that keeps the fetches of a large group apart. Under overload, messages are late rather
    /// than lost, so queueing and unanswered fetches widen it.
    pub(super) fn choose_spread_delay(&mut self, context: &Context, key: Key, attempt_count: u32) -> Duration {
        let spread = SPREAD_PER_MEMBER * self.table.entries[key].size_class.get_member_count();
        let doubling_count =
            attempt_count + get_common_queueing_delay(context).div_duration_f32(QUEUEING_PER_DOUBLING) as u32;
        Backoff::compute_delay(spread, 8 * spread, doubling_count).mul_f32(self.rng.random())
    }

    /// Returns for how long one sender's multicast can be behind another's.
    pub(super) fn choose_hole_delay(&mut self, context: &Context, key: Key, attempt_count: u32) -> Duration {
        let membership = &self.table.entries[key];
        // No multicast brings a status.
        let hop_count =
            if membership.lacks_status() { 0 } else { 1 + membership.size_class.get_member_count().ilog(16) };
        let skew = (get_longest_timeout(context) + get_common_queueing_delay(context)) * hop_count;
        skew.min(MAX_MULTICAST_SKEW) + self.choose_spread_delay(context, key, attempt_count)
    }

    /// Returns whether the messages behind the first hole have tripled since the head was `awaited`. The missing one is
    /// then probably queued among them at a relay. A steady stream causes that only once.
    pub(super) fn is_burst_running(&self, key: Key, awaited: Sequence) -> bool {
        let membership = &self.table.entries[key];
        let new_count = membership.head.saturating_sub(awaited);
        membership.size_class.is_large()
            && !self.needs_status(key)
            && self.find_missing_range(key, 0).is_some_and(|(first, _)| {
                first > awaited || new_count / 2 >= (awaited - first).max(MIN_BURST_LENGTH / 2)
            })
    }
}
