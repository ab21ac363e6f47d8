//! Appends entries to the log, and holds outputs until the state that they were derived from is committed.

use super::{Server, Service};
use crate::outbox::{Environment, ShardOutput};
use crate::state::entry::{CallEntry, Effect, Entry};
use crate::state::entry_parts::MAX_ENTRY_BYTES;
use crate::state::group::get_tick_millis;
use listcast_directory::Context;
use listcast_group::GroupName;
use listcast_group::protocol::{Message, ToMember};
use listcast_wire::{Endpoint, Lane, Time};
use std::time::Duration;

/// The longest that an entry which nobody waits for is kept back, to share the datagrams and syncs of a later one.
const MAX_LAZY_DELAY: Duration = Duration::from_secs(1);
/// Past any of these bounds, members are told to try again.
const MAX_UNCOMMITTED_BYTES: u64 = 4 << 20;
const MAX_HELD_OUTPUT_COUNT: usize = 16_384;
const MAX_HELD_DESTINATION_COUNT: usize = 1 << 20;
/// Past this size of answers that wait for a commit, the reconciler pauses.
const MAX_HELD_MESSAGE_BYTES: usize = 8 << 20;

fn get_fetched_bytes(output: &ShardOutput) -> usize {
    let ShardOutput::ToMember { message: ToMember::Answers(answers), .. } = output else { return 0 };
    answers.iter().flat_map(|answer| &answer.batch.messages).map(Message::get_size).sum()
}

impl Service {
    /// Sends the outputs that have waited for an index up to `commit_index`. Each reply gets the present credit.
    pub fn handle_commit(&mut self, now: Time, environment: &mut Environment, commit_index: u64) {
        self.credit.handle_commit(now, commit_index);
        self.clock.handle_commit(now, commit_index);
        self.member_queries.release_answers(environment, commit_index);
        while let Some((_, mut output, _)) = self.held_outputs.pop_front_if(|held| held.0 <= commit_index) {
            self.commit_wait_start = (!self.held_outputs.is_empty()).then_some(now);
            self.held_message_bytes -= get_fetched_bytes(&output);
            self.held_destination_count -= output.count_destinations();
            if let ShardOutput::ToMember { message: ToMember::Reply { credit, .. }, .. } = &mut output {
                *credit = self.credit.get_credit();
                credit.is_shared = environment.sharing.is_shared(now);
                if credit.overload_pause_millis.is_some() {
                    environment.overload_time = Some(now);
                }
            }
            environment.outputs.push_back(output);
        }
        if self.held_outputs.is_empty() {
            self.held_outputs.shrink_to(64);
        }
    }

    /// Ends the service of a deposed primary. The members that wait for an answer are redirected to `successor`.
    pub fn handle_deposition(self, context: &Context, environment: &mut Environment, successor: Option<Endpoint>) {
        for (_, output, group) in self.held_outputs {
            if let (ShardOutput::ToMember { to, .. }, Some(group)) = (output, group) {
                environment.send_redirect(context, to, group, successor);
            }
        }
    }
}

impl Server<'_> {
    /// Appends and applies an entry that need not be replicated soon.
    pub(super) fn append_lazy_entry(&mut self, entry: Entry) {
        self.refresh_clock();
        self.append_untimed_entry(entry);
    }

    /// Like [`Self::append_lazy_entry`], but leaves the clock as it is.
    pub(super) fn append_untimed_entry(&mut self, mut entry: Entry) {
        listcast_wire::audit_variants(&entry);
        let bytes = entry.encode();
        if bytes.len() > MAX_ENTRY_BYTES.get()
            && let Some(second_half) = entry.split_off_half()
        {
            return [entry, second_half].into_iter().for_each(|half| self.append_untimed_entry(half));
        }
        let (delay, released_groups) = (self.get_lazy_delay(), self.list_released_groups(&entry));
        let archived_recipients = self.update_archive_views(&entry);
        let storage = &mut *self.environment.storage;
        let index = self.log.append_entry(storage, &bytes, self.context.now + delay);
        if let Entry::Call(CallEntry {
            effect:
                Some(
                    Effect::Send { .. }
                    | Effect::SendWithReusedKey { .. }
                    | Effect::SendLeased { .. }
                    | Effect::Create { .. }
                    | Effect::DeleteMessage { .. }
                    | Effect::Join(_),
                ),
            ..
        })
        | Entry::DeviceSend(..)
        | Entry::AddPageRecords(_)
        | Entry::RemoveLeasedKey { .. }
        | Entry::Restore(_) = entry
        {
            self.log.record_new_data();
        }
        if let Entry::Call(CallEntry { session: Some(_), .. })
        | Entry::DeviceSend(_, CallEntry { session: Some(_), .. }) = entry
        {
            self.service.result_allowance = self.service.result_allowance.saturating_sub(1);
        }
        self.service.member_queries.record_entry(index, &entry);
        self.state.apply_entry(storage, index, entry);
        self.environment.statistics.entry_count += 1;
        archived_recipients.into_iter().for_each(|recipients| self.record_archived_recipients(recipients, index));
        released_groups.iter().for_each(|(name, was_successor)| self.review_released_group(name, *was_successor));
    }

    /// Returns the longest time for which an entry is kept back.
    pub(super) fn get_lazy_delay(&self) -> Duration {
        MAX_LAZY_DELAY.min(Duration::from_millis(get_tick_millis(self.get_cluster_retention_millis())))
    }

    /// Appends and applies an entry that the next batch replicates.
    pub(super) fn append_entry(&mut self, entry: Entry) {
        self.append_lazy_entry(entry);
        self.log.request_commit(self.context.now);
    }

    /// Ensures that outputs held from now on are released only if this process is still the primary now.
    pub(super) fn append_barrier(&mut self) {
        self.log.append_barrier(&mut *self.environment.storage, self.context.now);
    }

    /// Sends `output` once the state that it was derived from is committed.
    pub(super) fn hold_output(&mut self, output: ShardOutput, redirected_group: Option<GroupName>) {
        self.log.request_commit(self.context.now);
        if let ShardOutput::ToMember { to, message: ToMember::Reply { .. }, .. } = output {
            self.service.credit.record_call(self.context.now, to.index, self.log.get_last_index());
        }
        self.service.commit_wait_start.get_or_insert(self.context.now);
        self.service.held_message_bytes += get_fetched_bytes(&output);
        self.service.held_destination_count += output.count_destinations();
        self.service.held_outputs.push_back((self.log.get_last_index(), output, redirected_group));
    }

    /// Holds the answer to a request for `group`.
    pub(super) fn hold_answer(&mut self, to: Endpoint, lane: Lane, group: GroupName, message: ToMember) {
        self.hold_output(ShardOutput::ToMember { to, lane, message }, Some(group));
    }

    /// Returns whether the reconciler must wait for commits.
    pub(super) fn is_output_blocked(&self) -> bool {
        self.is_backlogged() || self.service.held_message_bytes >= MAX_HELD_MESSAGE_BYTES
    }

    pub(super) fn is_backlogged(&self) -> bool {
        self.service.held_outputs.len() >= MAX_HELD_OUTPUT_COUNT
            || self.service.held_destination_count >= MAX_HELD_DESTINATION_COUNT
            || self.log.get_uncommitted_bytes() >= MAX_UNCOMMITTED_BYTES
            || self.environment.storage.is_congested()
    }
}
