//! Enforces the quotas of the namespaces, whose groups are spread over all shards.
//!
//! A primary knows its own part exactly. It reports that part to the controllers' leader, which answers with the sum of
//! the other parts. Only a new primary's sends wait for that exchange. See `journal/teams.md`.

use super::Server;
use crate::state::group::get_retained_size;
use listcast_directory::{NamespaceId, NamespaceUsage, ShardReport};
use listcast_group::{GroupName, Refusal, RefusalReason, SendRef};
use listcast_wire::{PeerId, Time};
use std::collections::BTreeMap;

/// A large change or a refusal shortens the interval between two reports by this factor.
const URGENT_REPORT_DIVISOR: u32 = 50;
/// A new primary waits this many report intervals for the other parts, which is longer than a new leader waits for them.
/// An outage of the controllers then delays its sends no further.
const MAX_AWAITED_REPORT_COUNT: u32 = 4;
/// A value that a former member is owed stays after its replacement. Replacements that are no larger may therefore exceed a
/// quota, but only by this fraction, because joins and leaves could repeat that without end.
const SHRINKING_EXCESS_DIVISOR: u64 = 8;

#[derive(Default)]
pub(super) struct Namespaces {
    /// The retained bytes in all other shards, once the leader has answered this primary.
    other_byte_counts: Option<BTreeMap<NamespaceId, u64>>,
    first_report_time: Option<Time>,
    report_time: Option<Time>,
    pub deadline: Option<Time>,
}

impl Server<'_> {
    /// Returns whether a send to `name` must be repeated, because this primary has yet to learn the other shards' parts.
    #[inline]
    pub(super) fn is_awaiting_namespace_usage(&mut self, name: &GroupName) -> bool {
        let (namespaces, directory) = (&self.service.namespaces, self.context.directory);
        let is_awaiting = namespaces.other_byte_counts.is_none()
            && directory.tenancy().find_namespace(name.as_str()).is_some_and(|namespace| namespace.max_bytes.is_some())
            && namespaces.first_report_time.is_none_or(|time| {
                self.context.now < time + MAX_AWAITED_REPORT_COUNT * NamespaceUsage::get_report_interval(directory)
            });
        self.state.namespace_sizes.needs_report |= is_awaiting;
        is_awaiting
    }

    /// Refuses `send` to the live group `name` if it would exceed the quota of the group's namespace, after the group's
    /// `max_bytes` has dropped `released_bytes` of its history.
    #[inline]
    pub(super) fn require_namespace_space(
        &mut self,
        name: &GroupName,
        sender: PeerId,
        send: SendRef,
        released_bytes: u64,
    ) -> Result<(), Refusal> {
        let namespace = self.context.directory.tenancy().find_namespace(name.as_str());
        let Some((id, max_bytes)) = namespace.and_then(|namespace| Some((namespace.id, namespace.max_bytes?))) else {
            return Ok(());
        };
        self.state.follow_namespaces(self.context.directory);
        let other_bytes =
            self.service.namespaces.other_byte_counts.as_ref().and_then(|counts| counts.get(&id)).copied().unwrap_or(0);
        let own_bytes = self.state.namespace_sizes.get_byte_count(id).saturating_sub(released_bytes);
        let (group, size) = (&self.state.groups[name], get_retained_size(send.key, send.payload));
        let get_free_bytes = |limit: u64| limit.saturating_sub(other_bytes).saturating_sub(own_bytes);
        let replaced = group.get_compaction().zip(send.key).and_then(|(compaction, key)| compaction.find_latest(key));
        let is_shrinking = group.is_compact && replaced.is_some_and(|(_, replaced_bytes)| size <= replaced_bytes);
        let limit =
            if is_shrinking { max_bytes.saturating_add(max_bytes / SHRINKING_EXCESS_DIVISOR) } else { max_bytes };
        if size <= get_free_bytes(limit) || group.compute_growth(sender, send) <= get_free_bytes(limit) {
            return Ok(());
        }
        // The other shards may have freed space.
        self.state.namespace_sizes.needs_report = true;
        Err(Refusal { reason: RefusalReason::NamespaceFull, value: max_bytes })
    }

    pub fn handle_namespace_usage(&mut self, usage: NamespaceUsage) {
        if usage.shard == self.state.shard {
            self.service.namespaces.other_byte_counts = Some(usage.byte_counts);
        }
    }

    #[inline]
    pub(super) fn report_namespace_usage(&mut self) {
        let (namespaces, sizes) = (&mut self.service.namespaces, &mut self.state.namespace_sizes);
        if !sizes.has_quotas() {
            namespaces.deadline = None;
            return;
        }
        let interval = NamespaceUsage::get_report_interval(self.context.directory);
        let delay = if sizes.needs_report { interval / URGENT_REPORT_DIVISOR } else { interval };
        namespaces.deadline = namespaces.report_time.map(|time| time + delay);
        if namespaces.deadline.is_none_or(|deadline| deadline <= self.context.now) {
            (namespaces.report_time, namespaces.deadline) = (Some(self.context.now), Some(self.context.now + interval));
            namespaces.first_report_time.get_or_insert(self.context.now);
            let usage = NamespaceUsage { shard: self.state.shard, byte_counts: sizes.take_report() };
            self.environment.send_report(ShardReport::NamespaceUsage(usage));
            if cfg!(debug_assertions) {
                self.state.check_namespace_sizes();
            }
        }
    }
}
