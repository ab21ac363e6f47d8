//! What an activated primary does for members: validates calls, serves fetches and notifies those that are behind.

mod audit;
mod calls;
mod expiry;
mod fan_out;
mod fetch;
mod host_repair;
mod load;
mod notify;
mod outputs;
mod push;
mod repair;

use crate::outbox::{Environment, ShardOutput};
use crate::primary::LogHandle;
use crate::state::copy::ShardCopy;
use listcast_directory::{Context, DirectoryUpdate};
use listcast_group::GroupName;
use listcast_group::credit::CreditController;
use listcast_group::protocol::ToShard;
use listcast_storage::StorageError;
use listcast_wire::{Endpoint, PeerId, Time};
use std::collections::VecDeque;

/// The soft state of a primary, from its activation until it is deposed. [`Server`] has the logic.
#[derive(Default)]
pub(crate) struct Service {
    /// Outputs that wait for the commit of an index, with the group to redirect if that never happens.
    held_outputs: VecDeque<(u64, ShardOutput, Option<GroupName>)>,
    /// The size of the fetched messages in `held_outputs`.
    held_message_bytes: usize,
    /// The number of destinations in `held_outputs`.
    held_destination_count: usize,
    credit: CreditController,
    watches: notify::Watches,
    audits: audit::Audits,
    pushes: push::PushQueue,
    repairs: repair::Repairs,
    host_budgets: host_repair::HostBudgets,
    tick: expiry::TickTimer,
    load: load::LoadMeter,
}

/// A [`Service`] with all that it needs to handle one input.
pub(crate) struct Server<'a> {
    pub service: &'a mut Service,
    pub state: &'a mut ShardCopy,
    pub log: LogHandle<'a>,
    pub context: &'a Context<'a>,
    pub environment: &'a mut Environment,
}

impl Service {
    pub fn poll_timeout(&self) -> Option<Time> {
        let timeouts = [
            self.watches.poll_timeout(),
            self.audits.poll_timeout(),
            self.pushes.poll_timeout(),
            self.repairs.poll_timeout(),
            self.tick.deadline,
        ];
        timeouts.into_iter().flatten().min()
    }
}

impl Server<'_> {
    pub fn handle_activation(&mut self) {
        self.watch_all_groups();
        self.arm_tick();
    }

    pub fn handle_directory_update(&mut self, update: &DirectoryUpdate) {
        let result = self.notify_after_update(update);
        self.check_read(result);
    }

    pub fn handle_member_message(&mut self, (from, from_id): (Endpoint, PeerId), message: ToShard) {
        let result = match message {
            ToShard::Call(call) => self.handle_call(from, from_id, call),
            ToShard::Fetch { group, after, max_bytes, missing } => {
                self.handle_fetch(from, from_id, group, after, max_bytes, missing)
            }
            ToShard::Report(reports) => return self.handle_reports(from, from_id, reports),
            ToShard::GetDestinations { token, group } => return self.handle_get_destinations(from, token, &group),
            ToShard::AuditAnswer { log_index, is_digest_equal, .. } => {
                return self.service.audits.handle_answer(self.context.now, from_id, log_index, is_digest_equal);
            }
        };
        self.check_read(result);
    }

    pub fn handle_lost_statuses(&mut self, peer: PeerId) {
        self.service.audits.request_audit(self.context.now, peer, self.log.get_commit_index());
    }

    /// Does all work that is due.
    pub fn run_timers(&mut self) {
        self.run_watches();
        self.run_audits();
        self.run_pushes();
        let result = self.run_repairs().and_then(|()| self.run_tick());
        self.check_read(result);
    }

    fn check_read(&mut self, result: Result<(), StorageError>) {
        if let Err(error) = result {
            self.state.mark_damaged(&error);
        }
    }
}
