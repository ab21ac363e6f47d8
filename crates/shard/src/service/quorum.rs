//! Tells callers whether this primary can commit.

use super::{Server, Service};
use listcast_group::GroupName;
use listcast_group::protocol::{Call, ToMember};
use listcast_wire::{Endpoint, Lane, Time};
use std::time::Duration;

/// A primary whose outputs have waited this long without any commit counts as having no write quorum.
const STALL_TIMEOUT: Duration = Duration::from_secs(2);

impl Service {
    /// Returns whether outputs have waited for [`STALL_TIMEOUT`] without a commit.
    pub fn is_stalled(&self, now: Time) -> bool {
        self.commit_wait_start.is_some_and(|start| now - start >= STALL_TIMEOUT)
    }
}

impl Server<'_> {
    /// Appends an entry whose commit shows that this primary has a write quorum.
    pub fn confirm_quorum(&mut self) {
        self.append_barrier();
        self.log.request_commit(self.context.now);
    }

    pub(super) fn handle_probe(&mut self, from: Endpoint, group: GroupName) {
        if !self.service.is_stalled(self.context.now) && !self.is_backlogged() {
            self.confirm_quorum();
            self.hold_answer(from, Lane::Recoverable, group.clone(), ToMember::Serving(group));
        }
    }

    /// Answers `call` without appending it.
    pub(super) fn reject_call(&mut self, from: Endpoint, call: &Call) {
        let message = ToMember::NoQuorum { counter: call.counter };
        self.environment.outputs.push_back(crate::ShardOutput::ToMember { to: from, lane: Lane::Recoverable, message });
    }
}
