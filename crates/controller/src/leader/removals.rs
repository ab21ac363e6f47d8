//! Defers commands that remove a holder until the replicas that count in its place have answered a ping, and the primaries
//! have asked the other holders of its sealed segments.
//!
//! The directory shows a failed process as live until the detector's verdict, so its state does not prove a copy.

use super::draft::find_recipient;
use super::{Leader, take_batch};
use crate::ControllerOutput;
use crate::output::OutputQueue;
use listcast_directory::control::{FromController, OperatorCommand, Sender};
use listcast_directory::{HolderCheck, ShardDirective, ShardId};
use listcast_wire::{Endpoint, PeerId, PeerIndex, Time};
use rand::RngExt;
use std::collections::{BTreeMap, BTreeSet};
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
    /// The question to the primaries, if the batch removes a storage peer.
    holder_check: Option<HolderCheck>,
    /// The answer of each shard.
    pub needed_holders: BTreeMap<ShardId, Vec<PeerId>>,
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
            let records = removed_peers.clone().filter_map(|index| self.draft.directory.get_peer(index));
            let peers = Vec::from_iter(records.filter(|record| record.is_storage).map(|record| record.peer_id));
            let silent_replicas = removed_peers.flat_map(|index| self.iter_other_members(index)).collect();
            let (shard, version) = (ShardId::ROOT, self.draft.directory.version());
            let holder_check =
                (!peers.is_empty()).then(|| HolderCheck { shard, token: self.random.random(), version, peers });
            self.deferred = DeferredCommands {
                requests,
                silent_replicas,
                holder_check,
                needed_holders: BTreeMap::new(),
                deadline: now + ANSWER_TIMEOUT,
                next_ping_time: now,
            };
        }
        let is_awaiting = self.deferred.silent_replicas.iter().any(|&replica| self.draft.directory.is_live(replica))
            || self.iter_open_checks().next().is_some();
        if is_awaiting && now < self.deferred.deadline {
            Vec::new()
        } else {
            std::mem::take(&mut self.deferred.requests)
        }
    }

    /// Returns the question to each shard with segments that has not answered it.
    fn iter_open_checks(&self) -> impl Iterator<Item = HolderCheck> {
        let is_open = |shard: &ShardId| !self.deferred.needed_holders.contains_key(shard);
        self.deferred.holder_check.iter().flat_map(move |check| {
            let shards = self.shards.iter_sealed_shards(self.draft.now).map(|(shard, _)| shard);
            shards.filter(is_open).map(|shard| HolderCheck { shard, ..check.clone() })
        })
    }

    pub(super) fn record_needed_holders(&mut self, primary: Endpoint, answer: HolderCheck) {
        let directory = &self.draft.directory;
        if self.deferred.holder_check.as_ref().is_some_and(|check| check.token == answer.token)
            && directory.has_shard(answer.shard)
            && directory.get_primary(answer.shard) == Some(primary)
        {
            self.deferred.needed_holders.insert(answer.shard, answer.peers);
        }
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
            let directory = &self.draft.directory;
            outputs.extend(self.iter_open_checks().filter_map(|check| {
                let to = find_recipient(directory, directory.get_primary_index(check.shard)?)?;
                let (holder_check, generation) = (Some(check), directory.last_generation());
                let message = FromController::Shards(ShardDirective { holder_check, generation, ..Default::default() });
                Some(ControllerOutput::ToPeer { to, message })
            }));
        }
    }
}
