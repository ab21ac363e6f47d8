//! The first half of a drain: the peer keeps serving until its disk is no longer needed.
//!
//! The controllers accept or refuse a drain before it has any effect. An accepted one never fails, and waits instead.

use super::PeerCore;
use listcast_cluster::QueryError;
use listcast_directory::control::{CommandError, OperatorCommand};
use listcast_shard::{EvacuationProgress, ShardHost};
use listcast_wire::Time;
use serde::{Deserialize, Serialize};
use std::time::Duration;

/// The tokens of a drain's commands start here, above those of the driver's.
const FIRST_TOKEN: u64 = 1 << 63;
/// A drain repeats its command at this interval, which also tells a new leader of it.
const COMMAND_INTERVAL: Duration = Duration::from_millis(200);

/// Why a draining peer cannot stop yet.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DrainProgress {
    /// The shards of this peer that have too few complete copies elsewhere.
    pub remaining_shard_count: usize,
    /// The copies of sealed segments that their shards have yet to release.
    #[serde(default)]
    pub remaining_copy_count: usize,
    /// Whether the drain cannot end without another storage host.
    pub is_blocked: bool,
    /// What the drain waits for, as text for an operator.
    pub reason: String,
}

/// The exchange with the controllers.
#[derive(Default)]
pub(super) struct Evacuation {
    pub is_accepted: bool,
    is_finished: bool,
    command_count: u64,
    pending_command: Option<OperatorCommand>,
    next_command_time: Time,
    /// The error of the last command.
    error: Option<QueryError>,
}

impl Evacuation {
    /// Returns the error of the last command, if that says that too few hosts would remain.
    fn get_shortage(&self) -> Option<QueryError> {
        use CommandError::{ControllerQuorum, TooFewRemainingHosts};
        self.error.filter(|error| matches!(error, QueryError::Refused(TooFewRemainingHosts { .. } | ControllerQuorum)))
    }
}

impl PeerCore {
    /// Moves this peer's replicas and its controller role to other peers, and must be called until it returns `None`:
    /// the disk is then no longer needed. The peer takes no new role until it restarts.
    ///
    /// Fails with the reason, and without an effect, if too few hosts would remain. Another call asks again.
    pub fn evacuate_roles(&mut self, now: Time) -> Result<Option<DrainProgress>, String> {
        if let Some(error) = self.evacuation.get_shortage().filter(|_| !self.evacuation.is_accepted) {
            self.evacuation.error = None;
            return Err(error.to_string());
        }
        let Some(progress) = self.get_drain_progress() else { return Ok(None) };
        let evacuation = &mut self.evacuation;
        if evacuation.is_accepted {
            self.cluster.begin_drain();
            self.shards.update_host(move |host| host.begin_evacuation(now));
            // A leader never replaces itself, and keeps the other peers of its host out of the group.
            self.controller.begin_drain(now);
            self.holder.iter_mut().for_each(|holder| holder.begin_evacuation());
            (self.unflushed.shards, self.unflushed.controller, self.unflushed.holder) = (true, true, true);
        }
        if self.cluster.is_ready() && evacuation.pending_command.is_none() && evacuation.next_command_time <= now {
            let is_evacuated =
                evacuation.is_accepted && progress.remaining_shard_count + progress.remaining_copy_count == 0;
            let command = if is_evacuated { OperatorCommand::FinishDrain } else { OperatorCommand::BeginDrain };
            (evacuation.pending_command, evacuation.next_command_time) = (Some(command), now + COMMAND_INTERVAL);
            evacuation.command_count += 1;
            self.cluster.submit_command(now, FIRST_TOKEN + evacuation.command_count, command);
        }
        Ok(Some(progress))
    }

    /// Returns the next result of a command of the driver. It consumes those of the drain's commands.
    pub(super) fn poll_command_result(&mut self) -> Option<(u64, Result<(), QueryError>)> {
        loop {
            let (token, result) = self.cluster.poll_operator_result()?;
            if token < FIRST_TOKEN {
                return Some((token, result));
            }
            let evacuation = &mut self.evacuation;
            let command = evacuation.pending_command.take();
            evacuation.is_accepted |= result.is_ok();
            evacuation.is_finished = result.is_ok() && command == Some(OperatorCommand::FinishDrain);
            evacuation.error = result.err();
        }
    }

    pub(super) fn get_drain_progress(&self) -> Option<DrainProgress> {
        let may_have_data = self.cluster.admission_request().is_storage || self.may_hold_segments();
        let Some(context) = self.cluster.get_context(Time::default()) else {
            let (remaining_shard_count, reason) =
                (self.shards.read_host(ShardHost::statistics).replicas as usize, "the peer is not admitted yet");
            let progress = DrainProgress {
                remaining_shard_count,
                remaining_copy_count: 0,
                is_blocked: false,
                reason: reason.into(),
            };
            return (may_have_data || remaining_shard_count > 0).then_some(progress);
        };
        let EvacuationProgress { remaining_shard_count, required_copy_count, available_host_count } =
            self.shards.read_host(|host| host.get_evacuation_progress(&context));
        let remaining_copy_count = self.count_needed_segment_copies(&context);
        let may_have_role = may_have_data || context.directory.controllers().contains(&context.local.index);
        if remaining_shard_count == 0 && (self.evacuation.is_finished || !may_have_role) {
            return None;
        }
        let mut shortage = self.evacuation.get_shortage();
        if remaining_shard_count + remaining_copy_count > 0 && available_host_count < required_copy_count {
            let (required_count, available_count) = (required_copy_count, available_host_count);
            shortage =
                Some(QueryError::Refused(CommandError::TooFewRemainingHosts { required_count, available_count }));
        }
        let reason = match shortage.or(self.evacuation.error) {
            _ if shortage.is_none() && remaining_shard_count > 0 => {
                format!(
                    "shards with fewer than {required_copy_count} complete copies elsewhere: {remaining_shard_count} \
                     (each copy needs a disk with enough free space)"
                )
            }
            _ if shortage.is_none() && remaining_copy_count > 0 => format!(
                "sealed segments with too few copies elsewhere: {remaining_copy_count} (each copy needs a disk with \
                 enough free space, and an available shard)"
            ),
            None | Some(QueryError::Refused(CommandError::Conflict)) => {
                "the controllers have yet to record the drain".into()
            }
            Some(error) => error.to_string(),
        };
        Some(DrainProgress { remaining_shard_count, remaining_copy_count, is_blocked: shortage.is_some(), reason })
    }
}
