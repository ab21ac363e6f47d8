//! Answers the reads of one group that need no message.

use crate::service::Server;
use crate::state::entry::Entry;
use crate::state::group::{Group, Lifecycle, MAX_BACKLOG_HOLDER_COUNT, Recipient};
use itertools::Itertools;
use listcast_group::RefusalReason::{
    GroupNotFound, ReceiptsDropped, SequenceBeforeFirst, SequenceNotFound, SequenceUndone,
};
use listcast_group::{
    BacklogHolder, GroupInfo, GroupName, MemberInfo, MemberPage, Receipts, Refusal, Response, Sequence,
};
use listcast_wire::PeerId;
use std::cmp::Reverse;

/// Returns the first `limit` items, and whether there are more.
pub(super) fn take_page<T>(mut items: impl Iterator<Item = T>, limit: usize) -> (Vec<T>, bool) {
    (items.by_ref().take(limit).collect(), items.next().is_some())
}

impl Server<'_> {
    pub(in crate::service) fn find_existing_group(&self, name: &GroupName) -> Result<&Group, Refusal> {
        self.state.find_live_group(name).ok_or(GroupNotFound.into())
    }

    pub(super) fn describe_group(&mut self, name: &GroupName) -> Result<Response, Refusal> {
        if self.find_existing_group(name)?.needs_trim() {
            self.append_entry(Entry::ReleaseHistory { group: name.clone(), through: 0 });
        }
        Ok(self.summarize_group(name, self.find_existing_group(name)?))
    }

    pub(super) fn describe_backlog(&mut self, name: &GroupName) -> Result<Response, Refusal> {
        match self.state.groups.get(name) {
            Some(group) if group.lifecycle != Lifecycle::Live && group.get_sizes().get_stored_bytes() > 0 => {
                Ok(self.summarize_group(name, group))
            }
            _ => self.describe_group(name),
        }
    }

    /// Counts the live members in memory that `is_counted` accepts. It visits the live peers if those are fewer.
    fn count_live_members(&self, group: &Group, is_counted: impl Fn(&Recipient) -> bool) -> usize {
        let (directory, local) = (self.context.directory, self.context.local);
        let is_counted = |member: &&Recipient| is_counted(member) && member.find_live_endpoint(directory).is_some();
        if !group.are_lookups_cheaper(directory.live_peer_count()) {
            return group.iter_members().filter(is_counted).count();
        }
        let endpoints = directory.iter_live_successors(local.index).chain([local]);
        endpoints
            .filter_map(|next| group.find_member(directory.get_peer(next.index)?.peer_id))
            .filter(is_counted)
            .count()
    }

    fn summarize_group(&self, name: &GroupName, group: &Group) -> Response {
        let (sizes, settings) = (group.get_sizes(), group.get_settings());
        let counter = group.create_lag_counter();
        let live_lagging_count = self.count_live_members(group, |member| counter.is_lagging(member));
        let archived_count =
            group.get_member_count() - (sizes.recipient_count as usize - group.get_former_member_count());
        let absent_member_count = archived_count + counter.count_lagging_members() - live_lagging_count;
        let holders = counter.list_holders().into_iter();
        let view = self.service.archive_views.find_view(name).filter(|_| group.may_have_archived_holders());
        let archived_holders = view.into_iter().flat_map(|view| view.iter_holders(&counter, &self.state.header));
        let holders = (holders.chain(archived_holders).filter(|(count, _)| *count > 0))
            .k_smallest_by_key(MAX_BACKLOG_HOLDER_COUNT, |(count, recipient)| (Reverse(*count), recipient.peer))
            .map(|(count, recipient)| BacklogHolder {
                peer_id: recipient.peer,
                owed_message_count: count,
                is_member: recipient.get_open_interval().is_some(),
                is_live: recipient.find_live_endpoint(self.context.directory).is_some(),
            });
        Response::Group(Box::new(GroupInfo {
            member_count: group.get_member_count() as u32,
            last_sequence: group.last_sequence,
            retained_message_count: sizes.message_count,
            is_open: group.is_open,
            admins: group.admins.iter().collect(),
            retained_bytes: sizes.retained_bytes,
            retention_ms: settings.retention_ms.unwrap_or(self.get_cluster_retention_millis()),
            max_bytes: settings.max_bytes,
            history_ms: settings.history_ms,
            is_compact: group.is_compact,
            absent_member_count: absent_member_count as u32,
            backlog_holders: holders.collect(),
            is_public: settings.is_public,
        }))
    }

    pub(super) fn list_members(
        &self,
        name: &GroupName,
        after: Option<PeerId>,
        limit: u32,
    ) -> Result<Response, Refusal> {
        let group = self.find_existing_group(name)?;
        let counter = group.create_lag_counter();
        let members = group.iter_members_after(after).filter_map(|member| {
            let first_sequence = member.get_open_interval()?.first_sequence;
            Some(MemberInfo {
                peer_id: member.peer,
                first_sequence,
                cursor: member.acknowledged.sequence,
                owed_message_count: counter.count_owed(member),
            })
        });
        let (members, has_more) = take_page(members, limit as usize);
        let next_after = members.last().filter(|_| has_more).map(|last| last.peer_id);
        Ok(Response::Members(Box::new(MemberPage { members, next_after })))
    }

    /// Returns the group `name` if it has the receipts of `sequence`.
    pub(super) fn find_receipt_group(&self, name: &GroupName, sequence: Sequence) -> Result<&Group, Refusal> {
        let group = self.find_existing_group(name)?;
        if sequence <= group.get_receipt_floor() {
            return Err(Refusal { reason: SequenceBeforeFirst, value: group.get_receipt_floor() + 1 });
        }
        if sequence <= group.last_dropped_sequence {
            return Err(Refusal { reason: ReceiptsDropped, value: group.last_dropped_sequence });
        }
        if sequence > group.last_sequence {
            return Err(Refusal { reason: SequenceNotFound, value: group.last_sequence });
        }
        if let Some((first, _)) = group.find_skipped_range(sequence) {
            return Err(Refusal { reason: SequenceUndone, value: first - 1 });
        }
        Ok(group)
    }

    pub(super) fn get_receipts(
        &mut self,
        name: &GroupName,
        sequence: Sequence,
        after: Option<PeerId>,
        limit: u32,
    ) -> Result<Response, Refusal> {
        let group = self.find_receipt_group(name, sequence)?;
        let view = self.state.may_have_archived_recipient(group, sequence).then(|| {
            let view = self.service.archive_views.find_view(name).filter(|view| view.covers_sequence(sequence));
            view.expect("the call has waited for a view of its sequence")
        });
        let [recipient_count, pending_count] = group.count_receipts(view, sequence);
        let owed_count = recipient_count + group.count_completed_memberships(sequence) as u32;
        let acknowledged_count = owed_count - pending_count;
        let (pending, has_more) = take_page(group.iter_pending_peers(view, sequence, after), limit as usize);
        let next_after = pending.last().filter(|_| has_more).copied();
        if acknowledged_count < owed_count {
            self.solicit_reports(name, sequence);
        }
        Ok(Response::Receipts(Box::new(Receipts { owed_count, acknowledged_count, pending, next_after })))
    }
}
