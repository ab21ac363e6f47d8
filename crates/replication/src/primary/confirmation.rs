//! Confirms without a log entry that no later primary has committed anything, like Raft's ReadIndex.
//!
//! A new primary first fences a replica of every write quorum, and a fenced replica answers no earlier epoch. So once a write
//! quorum has answered a check, this process was the primary when the check was requested.

use super::Primary;
use super::batching::MAX_COMMIT_WAIT;
use crate::Event;
use crate::environment::Environment;
use crate::message::ToBackup;
use listcast_directory::{Configuration, Context};
use listcast_wire::{Endpoint, Lane, Time};

/// The checks of one primary, which count from 1. A lost one is not repeated, because the answers to a later one cover it.
#[derive(Default)]
pub(super) struct Checks {
    requested_number: u64,
    sent_number: u64,
    confirmed_number: u64,
    send_time: Time,
    /// Whether the last check has yet to be sent to the followers that a write quorum does not need.
    has_skipped_spares: bool,
}

impl Checks {
    /// Returns the number of a check that has yet to be sent.
    pub fn request_check(&mut self) -> u64 {
        self.requested_number = self.sent_number + 1;
        self.requested_number
    }

    /// Like a batch, a check waits for the answers to the previous one. If those are late, it also goes to the spares.
    pub fn poll_timeout(&self) -> Option<Time> {
        let is_confirmed = self.confirmed_number == self.sent_number;
        (self.requested_number > self.sent_number || (self.has_skipped_spares && !is_confirmed))
            .then(|| if is_confirmed { self.send_time } else { self.send_time + MAX_COMMIT_WAIT })
    }
}

/// Like a commit, a check needs a second replica even with a write quorum of one.
fn get_quorum_size(context: &Context, member_count: usize) -> usize {
    context.directory.settings().get_write_quorum(member_count).max(member_count.min(2))
}

impl Primary {
    /// Reports the checks that a write quorum has answered, and sends the one that is due.
    pub(super) fn advance_checks(&mut self, environment: &mut Environment) {
        self.confirm_checks(environment);
        if self.checks.poll_timeout().is_some_and(|time| time <= environment.context.now) {
            self.checks.has_skipped_spares =
                self.checks.confirmed_number == self.checks.sent_number && self.is_steady();
            (self.checks.sent_number, self.checks.send_time) = (self.checks.requested_number, environment.context.now);
            let quorum_size = get_quorum_size(environment.context, self.followers.len() + 1);
            let follower_count = if self.checks.has_skipped_spares { quorum_size - 1 } else { usize::MAX };
            // The followers are in the order of their latency.
            for follower in self.followers.iter().filter(|follower| follower.is_streaming()).take(follower_count) {
                follower.send_message(environment, Lane::Recoverable, ToBackup::Check(self.checks.sent_number));
            }
            self.confirm_checks(environment);
        }
    }

    fn confirm_checks(&mut self, environment: &mut Environment) {
        if self.checks.confirmed_number == self.checks.sent_number || !self.is_activated() {
            return;
        }
        let context = environment.context;
        let get_answered_number = |&member: &Endpoint| match self.find_follower(member) {
            _ if member == context.local => self.checks.sent_number,
            follower => follower.map_or(0, |follower| follower.checked_number.min(self.checks.sent_number)),
        };
        let get_quorum_number = |Configuration { members, .. }: &Configuration| {
            let count = get_quorum_size(context, members.len());
            let numbers = || members.iter().map(get_answered_number);
            numbers().filter(|&number| numbers().filter(|&other| other >= number).count() >= count).max().unwrap_or(0)
        };
        let number = self.assignment.active.iter().chain(&self.proposal).map(get_quorum_number).min().unwrap_or(0);
        if number > self.checks.confirmed_number {
            self.checks.confirmed_number = number;
            environment.host.events.push_back(Event::Confirmed(self.assignment.shard, number));
        }
    }
}
