//! Lists a group's members for the senders of transient messages, without a log entry.
//!
//! An answer waits until a write quorum has confirmed that this process is still the primary, and until the last change of a
//! membership is committed. It does not wait for the commit of messages.

use super::Server;
use super::reconciler::share_relays;
use crate::outbox::{Environment, ShardOutput};
use crate::state::entry::{CallEntry, Effect, Entry};
use listcast_group::protocol::ToMember;
use listcast_group::transient::{ConfirmedMembers, MemberAnswer, MemberQuery};
use listcast_wire::{DestinationSet, Endpoint, Lane, PeerId, RateBudget, Time};
use std::collections::VecDeque;
use std::time::Duration;

/// Beyond this number of held answers, the oldest is dropped. Its sender repeats the query.
const MAX_HELD_ANSWER_COUNT: usize = 16_384;
/// The same for the destinations of all held answers.
const MAX_HELD_DESTINATION_COUNT: usize = 1 << 20;
/// A shard lists at most five million members a second.
const TIME_PER_MEMBER: Duration = Duration::from_nanos(200);
const BURST_DURATION: Duration = Duration::from_millis(200);
/// Only a commit makes a primary replace the backups that do not answer, so it tries one when an answer has waited this long.
const MAX_CHECK_WAIT: Duration = Duration::from_millis(500);

struct HeldAnswer {
    check_number: u64,
    log_index: u64,
    time: Time,
    output: ShardOutput,
}

#[derive(Default)]
pub(crate) struct MemberQueries {
    /// The last entry that may have changed who is a member, or who may send.
    pub(super) change_index: u64,
    pub confirmed_number: u64,
    held_answers: VecDeque<HeldAnswer>,
    held_destination_count: usize,
    budget: RateBudget,
}

impl MemberQueries {
    /// Must follow each append.
    pub(super) fn record_entry(&mut self, index: u64, entry: &Entry) {
        let keeps_members = matches!(
            entry,
            Entry::Call(CallEntry { effect: None | Some(Effect::Send { .. } | Effect::Ack { .. }), .. })
                | Entry::Progress(_)
                | Entry::Tick { .. }
                | Entry::DeviceSend(..)
        );
        if !keeps_members {
            self.change_index = index;
        }
    }

    /// Sends the answers whose check is confirmed, and whose state is committed.
    pub(super) fn release_answers(&mut self, environment: &mut Environment, commit_index: u64) {
        while self
            .held_answers
            .front()
            .is_some_and(|held| held.check_number <= self.confirmed_number && held.log_index <= commit_index)
        {
            environment.outputs.extend(self.pop_answer());
        }
    }

    fn pop_answer(&mut self) -> Option<ShardOutput> {
        let HeldAnswer { output, .. } = self.held_answers.pop_front()?;
        self.held_destination_count -= output.count_destinations();
        Some(output)
    }

    fn hold_answer(&mut self, answer: HeldAnswer) {
        self.held_destination_count += answer.output.count_destinations();
        self.held_answers.push_back(answer);
        while self.held_answers.len() > MAX_HELD_ANSWER_COUNT
            || self.held_destination_count > MAX_HELD_DESTINATION_COUNT
        {
            self.pop_answer();
        }
    }
}

impl Server<'_> {
    /// Returns the value of [`ConfirmedMembers::tenancy`].
    pub(super) fn get_tenancy_revision(&self) -> Option<(u64, listcast_wire::DirectoryVersion)> {
        let directory = self.context.directory;
        Some((directory.tenancy().revision(), directory.version()))
            .filter(|&(revision, _)| revision > 0 && directory.is_version_6_active())
    }

    pub(super) fn handle_member_query(&mut self, (from, caller): (Endpoint, PeerId), query: MemberQuery) {
        let (now, name) = (self.context.now, &query.group);
        // The sender repeats the query.
        if self.has_undone_removals() || !self.require_record(name, caller) {
            return;
        }
        let create_output = |query, answer| ShardOutput::ToMember {
            to: from,
            lane: Lane::Recoverable,
            message: ToMember::Members(query, answer),
        };
        if self.is_backlogged()
            || self.is_fan_out_behind(name)
            || self.service.member_queries.budget.is_exhausted(now, BURST_DURATION)
        {
            return self.environment.outputs.push_back(create_output(query, MemberAnswer::Overloaded));
        }
        let (answer, member_count) = match self.find_existing_group(name) {
            Err(refusal) => (MemberAnswer::Refused(refusal), 0),
            Ok(group) => {
                let destinations: DestinationSet =
                    group.iter_members().filter_map(|member| self.get_live_members().find_endpoint(member)).collect();
                let members = ConfirmedMembers {
                    tenancy: self.get_tenancy_revision(),
                    destinations: share_relays(destinations, name, now),
                    log_index: self.log.get_last_index(),
                    may_send: group.get_settings().is_public
                        || group.admins.contains(caller)
                        || group.find_member(caller).is_some(),
                };
                (MemberAnswer::Confirmed(members), group.get_member_count())
            }
        };
        let queries = &mut self.service.member_queries;
        queries.budget.charge_cost(now, TIME_PER_MEMBER * member_count as u32);
        let (check_number, log_index) = (self.log.request_check(), queries.change_index);
        let is_overdue = queries.held_answers.front().is_some_and(|held| now - held.time >= MAX_CHECK_WAIT);
        queries.hold_answer(HeldAnswer { check_number, log_index, time: now, output: create_output(query, answer) });
        if is_overdue && self.log.get_commit_index() == self.log.get_last_index() {
            self.confirm_quorum();
        } else if is_overdue || log_index > self.log.get_commit_index() {
            self.log.request_commit(now);
        }
    }
}
