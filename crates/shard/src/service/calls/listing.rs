//! Lists the shard's groups. A request scans them, so that sends maintain no index and no counter.

use super::queries::take_page;
use crate::service::Server;
use crate::state::group::{Group, Lifecycle};
use itertools::Itertools;
use listcast_group::{GroupName, GroupOrder, GroupPage, GroupQuery, GroupSummary, Response, Sequence};
use listcast_wire::Time;
use rustc_hash::FxHashMap;
use std::collections::VecDeque;
use std::time::Duration;

/// A rate is measured over at least this time, if a sample is that old. A member asks twice, a second apart.
const MIN_SAMPLE_AGE: Duration = Duration::from_millis(900);
const MAX_SAMPLE_AGE: Duration = Duration::from_secs(4);

/// The groups' last sequences by hash, at the times at which somebody asked for rates. Oldest first.
pub(super) type RateSamples = VecDeque<(Time, FxHashMap<u64, Sequence>)>;

impl Server<'_> {
    pub(in crate::service) fn drop_old_rate_samples(&mut self) {
        self.service.calls.rate_samples.retain(|(time, _)| self.context.now - *time < MAX_SAMPLE_AGE);
    }

    fn sample_sequences(&mut self) {
        self.drop_old_rate_samples();
        let (now, samples) = (self.context.now, &mut self.service.calls.rate_samples);
        if samples.back().is_none_or(|(time, _)| now - *time >= MIN_SAMPLE_AGE) {
            let sequences = self.state.groups.iter().map(|(name, group)| (name.get_hash(), group.last_sequence));
            samples.push_back((now, sequences.collect()));
        }
    }

    fn measure_send_rate(&self, name: &GroupName, group: &Group) -> Option<u64> {
        let (now, samples) = (self.context.now, &self.service.calls.rate_samples);
        let (time, sequences) = samples.iter().rfind(|(time, _)| now - *time >= MIN_SAMPLE_AGE).or(samples.front())?;
        let send_count = group.last_sequence.saturating_sub(*sequences.get(&name.get_hash())?);
        Some(send_count.saturating_mul(1000).div_ceil(((now - *time).as_millis() as u64).max(1)))
    }

    pub(super) fn list_groups(&mut self, query: &GroupQuery) -> Response {
        let (order, after) = (query.order, query.parse_after());
        if order == GroupOrder::Rate {
            self.sample_sequences();
        }
        let is_selected = |&(name, group): &(&GroupName, &Group)| {
            name.as_str().starts_with(&query.prefix)
                && query.member.is_none_or(|peer| group.find_member(peer).is_some())
                && (group.lifecycle == Lifecycle::Live
                    || (order == GroupOrder::Backlog && group.get_sizes().message_count > 0))
        };
        let summaries = self.state.groups.iter().filter(is_selected).map(|(name, group)| GroupSummary {
            name: name.clone(),
            member_count: group.get_member_count() as u32,
            last_sequence: group.last_sequence,
            retained_message_count: group.get_sizes().message_count,
            retained_bytes: group.get_sizes().retained_bytes,
            is_deleted: group.lifecycle != Lifecycle::Live,
            send_rate: (order == GroupOrder::Rate).then(|| self.measure_send_rate(name, group).unwrap_or(0)),
        });
        let limit = query.limit as usize;
        let first_summaries = (summaries.filter(|summary| Some(summary.get_sort_key(order)) > after))
            .k_smallest_by(limit + 1, |first, second| first.get_sort_key(order).cmp(&second.get_sort_key(order)));
        let (groups, has_more) = take_page(first_summaries, limit);
        let next_after = groups.last().filter(|_| has_more).map(|last| query.format_after(last.get_sort_key(order)));
        Response::Groups(Box::new(GroupPage { groups, next_after, shard_id: self.state.shard.into() }))
    }
}
