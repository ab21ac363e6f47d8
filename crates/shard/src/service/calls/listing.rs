//! Lists the shard's groups. A request scans them, so that sends maintain no index and no counter.

use super::ReceivedCall;
use super::queries::take_page;
use crate::service::Server;
use crate::service::scans::Scan;
use crate::state::group::{Group, Lifecycle};
use crate::state::hash_ordered_map::{END_PREFIX, HashPrefix};
use listcast_group::credit::Credit;
use listcast_group::protocol::ToMember;
use listcast_group::{GroupName, GroupOrder, GroupPage, GroupQuery, GroupSummary, Response, Sequence};
use listcast_wire::{Endpoint, Lane, Time};
use rustc_hash::FxHashMap;
use std::collections::VecDeque;
use std::ops::Range;
use std::time::Duration;

/// A rate is measured over at least this time, if a sample is that old. A member asks twice, a second apart.
const MIN_SAMPLE_AGE: Duration = Duration::from_millis(900);
const MAX_SAMPLE_AGE: Duration = Duration::from_secs(4);
/// Further callers are told to try again.
const MAX_LISTING_COUNT: usize = 8;

/// The groups' last sequences.
type RateSample = FxHashMap<GroupName, Sequence>;
/// The samples of the latest lists by rate, with the start times of their scans. Oldest first.
pub(super) type RateSamples = VecDeque<(Time, RateSample)>;

/// A page whose scan is unfinished.
pub(in crate::service) struct Listing {
    from: Endpoint,
    counter: u64,
    routing_name: GroupName,
    query: GroupQuery,
    start_time: Time,
    /// The first groups so far, in order. There is one more than the page takes at most.
    summaries: Vec<GroupSummary>,
    sample: Option<RateSample>,
}

impl Listing {
    /// Returns whether the page depends on recipients, which must then stay in memory.
    pub fn has_member_filter(&self) -> bool {
        self.query.member.is_some()
    }
}

impl Server<'_> {
    pub(in crate::service) fn iter_listings(&self) -> impl Iterator<Item = &Listing> {
        self.service
            .scans
            .iter()
            .filter_map(|scan| if let Scan::ListGroups(next) = scan { Some(&**next) } else { None })
    }

    pub(in crate::service) fn drop_old_rate_samples(&mut self) {
        if self.iter_listings().next().is_none() {
            self.service.calls.rate_samples.retain(|(time, _)| self.context.now - *time < MAX_SAMPLE_AGE);
        }
    }

    pub(super) fn start_listing(&mut self, received: &ReceivedCall, query: &GroupQuery) {
        let (from, counter, routing_name) = (received.from, received.call.counter, received.call.group.clone());
        if self.iter_listings().any(|other| (other.from, other.counter) == (from, counter)) {
            return;
        }
        if self.iter_listings().count() >= MAX_LISTING_COUNT {
            return self.request_repetition(from, routing_name);
        }
        self.drop_old_rate_samples();
        let (query, start_time) = (query.clone(), self.context.now);
        let needs_sample = query.order == GroupOrder::Rate
            && self.service.calls.rate_samples.back().is_none_or(|(time, _)| start_time - *time >= MIN_SAMPLE_AGE)
            && self.iter_listings().all(|other| other.sample.is_none());
        let sample =
            needs_sample.then(|| RateSample::with_capacity_and_hasher(self.state.groups.len(), Default::default()));
        let listing = Listing { from, counter, routing_name, query, start_time, summaries: Vec::new(), sample };
        self.start_scan(Scan::ListGroups(listing.into()));
    }

    fn measure_send_rate(&self, now: Time, name: &GroupName, group: &Group) -> Option<u64> {
        let samples = &self.service.calls.rate_samples;
        let (time, sequences) = samples.iter().rfind(|(time, _)| now - *time >= MIN_SAMPLE_AGE).or(samples.front())?;
        let sampled_sequence = sequences.get(name).copied().unwrap_or(0).max(group.get_inherited_sequence());
        let send_count = group.count_sends((sampled_sequence + 1, group.last_sequence));
        Some(send_count.saturating_mul(1000).div_ceil(((now - *time).as_millis() as u64).max(1)))
    }

    /// Adds the groups of `range` to `listing`, and answers after the last range.
    pub(in crate::service) fn list_groups(&mut self, range: Range<HashPrefix>, listing: &mut Listing) {
        let Listing { query, summaries, sample, start_time, .. } = listing;
        let (order, after, limit) = (query.order, query.parse_after(), query.limit as usize);
        for (name, group) in self.state.groups.iter_range(range.clone()) {
            sample.iter_mut().for_each(|sample| _ = sample.insert(name.clone(), group.last_sequence));
            let sizes = group.get_sizes();
            let is_selected = name.as_str().starts_with(&query.prefix)
                && query.member.is_none_or(|peer| group.find_member(peer).is_some())
                && (group.lifecycle == Lifecycle::Live
                    || (matches!(order, GroupOrder::Backlog | GroupOrder::Owed) && sizes.get_stored_bytes() > 0));
            if !is_selected || self.is_misplaced(name) {
                continue;
            }
            let summary = GroupSummary {
                name: name.without_home(),
                member_count: group.get_member_count() as u32,
                last_sequence: group.last_sequence,
                retained_message_count: sizes.message_count,
                retained_bytes: sizes.retained_bytes,
                history_bytes: group.compute_history_bytes().min(sizes.retained_bytes),
                idempotency_key_bytes: sizes.key_bytes,
                is_deleted: group.lifecycle != Lifecycle::Live,
                owed_bytes: (order == GroupOrder::Owed).then(|| group.compute_owed_bytes()),
                send_rate: (order == GroupOrder::Rate)
                    .then(|| self.measure_send_rate(*start_time, name, group).unwrap_or(0)),
            };
            let key = summary.get_sort_key(order);
            if Some(key) > after && summaries.get(limit).is_none_or(|last| key < last.get_sort_key(order)) {
                summaries.insert(summaries.partition_point(|next| next.get_sort_key(order) < key), summary);
                summaries.truncate(limit + 1);
            }
        }
        if range.end == END_PREFIX {
            self.service.calls.rate_samples.extend(sample.take().map(|sample| (*start_time, sample)));
            let (groups, has_more) = take_page(summaries.drain(..), limit);
            let next_after =
                groups.last().filter(|_| has_more).map(|last| query.format_after(last.get_sort_key(order)));
            let result =
                Ok(Response::Groups(GroupPage { groups, next_after, shard_id: self.state.shard.into() }.into()));
            let reply = ToMember::Reply { counter: listing.counter, result, fan_out: None, credit: Credit::INITIAL };
            self.hold_answer(listing.from, Lane::Data, listing.routing_name.clone(), reply);
        }
    }
}
