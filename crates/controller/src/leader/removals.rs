//! Defers commands that remove a holder until the replicas that count in its place have answered a ping.
//!
//! The directory shows a failed process as live until the detector's verdict, so its state does not prove a copy.

use super::draft::find_recipient;
use super::{Leader, take_batch};
use crate::ControllerOutput;
use crate::output::OutputQueue;
use listcast_directory::control::{FromController, OperatorCommand, Sender};
use listcast_wire::{DirectoryVersion, Endpoint, PeerIndex, Time};
use std::collections::BTreeSet;
use std::time::Duration;

const PING_INTERVAL: Duration = Duration::from_millis(200);
/// After this time, the commands are planned without the replicas that have not answered.
const ANSWER_TIMEOUT: Duration = Duration::from_secs(2);

type CommandRequest = (Sender, u64, OperatorCommand);

/// One batch of commands. Later commands stay in the leader's queue until it is planned.
#[derive(Default)]
pub(super) struct DeferredCommands {
    requests: Vec<CommandRequest>,
    /// The replicas that have not answered since the batch was taken from the queue.
    pub silent_replicas: BTreeSet<Endpoint>,
    /// If the batch removes a storage peer, the version that the summaries of the sealed segments should have seen.
    summary_version: Option<DirectoryVersion>,
    deadline: Time,
    next_ping_time: Time,
}

impl DeferredCommands {
    pub fn is_empty(&self) -> bool {
        self.requests.is_empty()
    }

    pub fn poll_timeout(&self) -> Option<Time> {
        (!self.is_empty()).then_some(self.next_ping_time)
    }
}

impl Leader {
    /// Returns the next batch of commands, or none while it waits for answers.
    pub(super) fn take_ready_commands(&mut self) -> Vec<CommandRequest> {
        let now = self.draft.now;
        if self.deferred.is_empty() {
            let requests = take_batch(&mut self.commands);
            let removed_peers = requests.iter().filter_map(|request| self.find_removed_peer(request));
            let is_storage = |index| self.draft.directory.get_peer(index).is_some_and(|record| record.is_storage);
            let summary_version = removed_peers.clone().any(is_storage).then_some(self.shards.segments.change_version);
            let silent_replicas = removed_peers.flat_map(|index| self.iter_other_members(index)).collect();
            self.deferred = DeferredCommands {
                requests,
                silent_replicas,
                summary_version,
                deadline: now + ANSWER_TIMEOUT,
                next_ping_time: now,
            };
        }
        let Self { deferred, draft, shards, .. } = self;
        let is_awaiting = deferred.silent_replicas.iter().any(|&replica| draft.directory.is_live(replica))
            || deferred.summary_version.is_some_and(|version| shards.is_awaiting_summary(now, version));
        if is_awaiting && now < deferred.deadline { Vec::new() } else { std::mem::take(&mut deferred.requests) }
    }

    fn find_removed_peer(&self, (sender, _, command): &CommandRequest) -> Option<PeerIndex> {
        let directory = &self.draft.directory;
        match command {
            OperatorCommand::Decommission { peer_id } | OperatorCommand::Revoke { peer_id } => {
                directory.find_index(peer_id)
            }
            // The drain of a member cannot end yet.
            OperatorCommand::FinishDrain => {
                directory.find_index(&sender.peer_id).filter(|&index| !self.is_shard_member(index))
            }
            _ => None,
        }
    }

    /// Returns the other members of the shards of which the peer at `index` is a holder.
    fn iter_other_members(&self, index: PeerIndex) -> impl Iterator<Item = Endpoint> {
        let assignments = self.shards.loads.iter_shards(index).filter_map(|shard| self.shards.assignments.get(&shard));
        let members = assignments.filter(move |next| next.is_holder(index)).flat_map(|next| next.get_members());
        members.copied().filter(move |member| member.index != index)
    }

    pub(super) fn ping_silent_replicas(&mut self, now: Time, outputs: &mut OutputQueue) {
        if self.deferred.poll_timeout().is_some_and(|time| time <= now) {
            self.deferred.next_ping_time = now + PING_INTERVAL;
            let replicas = self.deferred.silent_replicas.iter();
            let recipients = replicas.filter_map(|replica| find_recipient(&self.draft.directory, replica.index));
            outputs.extend(recipients.map(|to| ControllerOutput::ToPeer { to, message: FromController::Ping }));
        }
    }
}
