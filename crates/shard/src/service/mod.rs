//! What an activated primary does for members: validates calls, serves fetches and notifies those that are behind.

mod calls;
mod expiry;
mod load;
mod outputs;
mod reconciler;

use crate::outbox::{Environment, ShardOutput};
use crate::state::copy::ShardCopy;
use listcast_directory::{Context, DirectoryUpdate};
use listcast_group::GroupName;
use listcast_group::credit::CreditController;
use listcast_group::protocol::ToShard;
use listcast_replication::LogHandle;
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
    reconciler: reconciler::Reconciler,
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
        self.reconciler.poll_timeout().into_iter().chain(self.tick.deadline).min()
    }
}

impl Server<'_> {
    pub fn handle_activation(&mut self) {
        self.watch_all_groups();
        self.arm_tick();
    }

    pub fn handle_directory_update(&mut self, update: &DirectoryUpdate) {
        self.notify_arrivals(update);
    }

    pub fn handle_member_message(&mut self, (from, from_id): (Endpoint, PeerId), message: ToShard) {
        let result = match message {
            ToShard::Call(call) => self.handle_call(from, from_id, call),
            ToShard::Fetches(fetches) => return self.queue_fetches((from, from_id), fetches),
            ToShard::Reports(reports) => {
                return reports.iter().for_each(|report| self.record_report((from, from_id), report));
            }
            ToShard::ConfirmFanOut(group, sequence) => return self.confirm_fan_out(&group, sequence),
            ToShard::GetDestinations { token, group } => return self.handle_get_destinations(from, token, &group),
        };
        self.check_read(result);
    }

    /// Does all work that is due.
    pub fn run_timers(&mut self) {
        let result = self.run_tick();
        self.check_read(result);
        self.run_reconciler();
    }

    fn check_read(&mut self, result: Result<(), StorageError>) {
        if let Err(error) = result {
            tracing::debug!(%error, "a read must wait for a hole to be filled");
        }
    }
}
