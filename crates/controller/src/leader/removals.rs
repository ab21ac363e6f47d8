//! Defers the end of a drain, a decommission, a revocation and an expiry until the replicas and voters that count in the
//! peer's place have answered a ping, and the primaries have asked the other holders of its sealed segments.
//!
//! The directory shows a failed process as live until the detector's verdict, so its state does not prove a copy.

use super::draft::find_recipient;
use super::{Leader, take_batch};
use crate::ControllerOutput;
use crate::output::OutputQueue;
use crate::state::State;
use listcast_consensus::count_required_logs;
use listcast_directory::control::{CommandError, FromController, OperatorCommand, Sender};
use listcast_directory::{HolderCheck, ShardDirective, ShardId};
use listcast_wire::{Endpoint, PeerId, PeerIndex, Time};
use rand::RngExt;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

const PING_INTERVAL: Duration = Duration::from_millis(200);
/// After this time, the commands are planned without the replicas that have not answered. A refusal then still
/// arrives before the command's timeout of 2 s.
const ANSWER_TIMEOUT: Duration = Duration::from_millis(1500);
/// One question has at most this many expired peers. One that may not go is left out of the questions for the second value.
const MAX_EXPIRED_PEER_COUNT: usize = 256;
const EXPIRY_RETRY_DELAY: Duration = Duration::from_secs(10);

type CommandRequest = (Sender, u64, OperatorCommand);

/// One batch of commands and expiries. Later commands stay in the leader's queue until it is planned.
#[derive(Default)]
pub(super) struct DeferredCommands {
    requests: Vec<CommandRequest>,
    /// The replicas and voters that have not answered since the batch was taken from the queue.
    pub silent_replicas: BTreeSet<Endpoint>,
    /// The question to the primaries, if the batch removes a peer that may hold sealed segments.
    holder_check: Option<HolderCheck>,
    /// The other peers that the commands remove.
    exempt_peers: BTreeSet<PeerId>,
    /// The answer of each shard, and the primary that has given it.
    needed_holders: BTreeMap<ShardId, (Endpoint, Vec<PeerId>)>,
    /// Present until the batch is planned.
    deadline: Option<Time>,
    /// When it was planned. The answers hold only for that entry.
    planning_time: Option<Time>,
    next_ping_time: Time,
    expired_peers: ExpiredPeers,
    /// The command that waits until its peer has left the voters.
    pub dismissing_request: Option<CommandRequest>,
}

/// The expired peers that may hold sealed segments.
#[derive(Default)]
struct ExpiredPeers {
    /// Those for the next question.
    unasked: BTreeSet<PeerId>,
    /// From when each of those of earlier questions may be in another.
    retry_times: BTreeMap<PeerId, Time>,
}

impl DeferredCommands {
    pub fn is_empty(&self) -> bool {
        self.deadline.is_none()
    }

    /// Lets the next question name `peer_id` again, so that it is answered before the dismissal of that voter ends.
    pub fn clear_retry_time(&mut self, peer_id: &PeerId) {
        self.expired_peers.retry_times.remove(peer_id);
    }

    pub fn poll_timeout(&self) -> Option<Time> {
        (!self.is_empty()).then_some(self.next_ping_time)
    }
}

/// Returns whether an operator has decommissioned `peer_id`, and it has not returned since.
fn is_decommissioned_by_command(state: &State, peer_id: &PeerId) -> bool {
    state.find_decommission(peer_id).is_some_and(|decommission| !decommission.is_expiry)
        && state.tables.lifecycles.as_ref().is_none_or(|lifecycles| !lifecycles.absences.contains_key(peer_id))
        && state.directory.find_index(peer_id).is_none()
}

/// Returns the peer that `request` removes, and whether an earlier command has already done that.
fn find_removed_peer(state: &State, (sender, _, command): &CommandRequest) -> Option<(PeerId, bool)> {
    match *command {
        OperatorCommand::Decommission { peer_id } => Some((peer_id, is_decommissioned_by_command(state, &peer_id))),
        OperatorCommand::Revoke { peer_id } => Some((peer_id, state.directory.is_revoked(&peer_id))),
        OperatorCommand::FinishDrain => Some((sender.peer_id, false)),
        _ => None,
    }
}

impl Leader {
    /// Returns the next batch of commands, or none while it waits for answers.
    pub(super) fn take_ready_commands(&mut self, state: &State, voters: &[PeerId]) -> Vec<CommandRequest> {
        if state.tables.storage_peers.is_none() && self.draft.directory.is_version_6_active() {
            self.draft.batch.creates_storage_peers = Some(true);
        }
        if let Some(request) = self.deferred.dismissing_request.take()
            && let Some((peer_id, _)) = find_removed_peer(state, &request)
            && self.group.is_dismissed(self.draft.now, peer_id)
        {
            if voters.contains(&peer_id) {
                self.deferred.dismissing_request = Some(request);
            } else {
                self.commands.push_back(request);
            }
        }
        if self.deferred.is_empty() {
            self.defer_commands(state, voters);
        }
        let is_awaiting = self.deferred.silent_replicas.iter().any(|&replica| self.draft.directory.is_live(replica))
            || self.iter_open_checks().next().is_some();
        if self.deferred.deadline.take_if(|deadline| !is_awaiting || *deadline <= self.draft.now).is_none() {
            return Vec::new();
        }
        self.deferred.planning_time = Some(self.draft.now);
        std::mem::take(&mut self.deferred.requests)
    }

    fn defer_commands(&mut self, state: &State, voters: &[PeerId]) {
        let (now, directory, requests) = (self.draft.now, &self.draft.directory, take_batch(&mut self.commands));
        let (mut peers, mut exempt_peers, mut silent_replicas) = (Vec::new(), BTreeSet::new(), BTreeSet::new());
        for request in &requests {
            let Some((peer_id, is_repeated)) = find_removed_peer(state, request) else { continue };
            let index = directory.find_index(&peer_id);
            // The drain of a member cannot end yet.
            if request.2 == OperatorCommand::FinishDrain && index.is_none_or(|index| self.is_shard_member(index)) {
                continue;
            } else if state.may_have_had_storage(&peer_id) && !is_repeated {
                peers.push(peer_id);
            } else {
                exempt_peers.insert(peer_id);
            }
            silent_replicas.extend(index.into_iter().flat_map(|index| self.iter_other_members(index)));
            let other_voters = voters.iter().filter(|&&voter| voter != peer_id && voters.contains(&peer_id));
            silent_replicas.extend(other_voters.filter_map(|voter| directory.find_live_endpoint(voter)));
        }
        let mut expired_peers = std::mem::take(&mut self.deferred.expired_peers);
        expired_peers.retry_times.retain(|_, time| now < *time);
        expired_peers.retry_times.extend(expired_peers.unasked.iter().map(|&peer| (peer, now + EXPIRY_RETRY_DELAY)));
        peers.extend(std::mem::take(&mut expired_peers.unasked));
        let (shard, version) = (ShardId::ROOT, directory.version());
        self.deferred = DeferredCommands {
            requests,
            silent_replicas,
            holder_check: (!peers.is_empty()).then(|| HolderCheck {
                shard,
                token: self.random.random(),
                version,
                peers,
            }),
            exempt_peers,
            needed_holders: BTreeMap::new(),
            deadline: Some(now + ANSWER_TIMEOUT),
            planning_time: None,
            next_ping_time: now,
            expired_peers,
            dismissing_request: self.deferred.dismissing_request.take(),
        };
    }

    /// Fails unless each shard with sealed segments has just answered that it can do without `peer_id`, or that peer has
    /// never had storage. Every removal of a peer must pass it.
    pub(super) fn check_sealed_segments(&self, peer_id: PeerId) -> Result<(), CommandError> {
        let DeferredCommands { holder_check, exempt_peers, planning_time, .. } = &self.deferred;
        let is_current = *planning_time == Some(self.draft.now);
        let is_asked = is_current && holder_check.as_ref().is_some_and(|check| check.peers.contains(&peer_id));
        if is_current && !is_asked && exempt_peers.contains(&peer_id) {
            return Ok(());
        }
        let is_unsafe = |&shard: &ShardId| {
            !is_asked || self.find_needed_holders(shard).is_none_or(|needed_peers| needed_peers.contains(&peer_id))
        };
        self.shards.iter_sealed_shards().find(is_unsafe).map_or(Ok(()), |shard| Err(CommandError::ShardQuorum(shard)))
    }

    /// Fails, and starts removing `peer_id` from the controllers, if it is one of `voters` and a recovery could need its log.
    /// A removed peer exits at once, so a crash before the next configuration would leave too few logs.
    pub(super) fn dismiss_needed_voter(&mut self, peer_id: PeerId, voters: &[PeerId]) -> Result<(), CommandError> {
        let other_count =
            voters.iter().filter(|&voter| *voter != peer_id && !self.failed_voters.contains(voter)).count();
        if !voters.contains(&peer_id) || other_count >= count_required_logs(voters.len()) {
            return Ok(());
        }
        self.group.dismiss_member(self.draft.now, peer_id);
        Err(CommandError::RolesRemain)
    }

    /// Returns whether the expired `peer_id` may be decommissioned now. Otherwise a later question names it.
    pub(super) fn check_expired_peer(&mut self, state: &State, peer_id: PeerId) -> bool {
        let may_go = !state.may_have_had_storage(&peer_id) || self.check_sealed_segments(peer_id).is_ok();
        let ExpiredPeers { unasked, retry_times } = &mut self.deferred.expired_peers;
        if !may_go && unasked.len() < MAX_EXPIRED_PEER_COUNT && !retry_times.contains_key(&peer_id) {
            unasked.insert(peer_id);
        }
        may_go
    }

    /// Returns whether the answers to a question hold for the entry that is being planned.
    pub(super) fn has_holder_answers(&self) -> bool {
        self.deferred.holder_check.is_some() && self.deferred.planning_time == Some(self.draft.now)
    }

    /// Returns the answer of the current primary of `shard`.
    fn find_needed_holders(&self, shard: ShardId) -> Option<&[PeerId]> {
        let (primary, peers) = self.deferred.needed_holders.get(&shard)?;
        (self.shards.assignments.get(&shard)?.primary == *primary).then_some(peers)
    }

    /// Returns the question to each shard with segments that has not answered it.
    fn iter_open_checks(&self) -> impl Iterator<Item = HolderCheck> {
        self.deferred.holder_check.iter().flat_map(move |check| {
            let shards = self.shards.iter_sealed_shards().filter(|&shard| self.find_needed_holders(shard).is_none());
            shards.map(|shard| HolderCheck { shard, ..check.clone() })
        })
    }

    pub(super) fn record_needed_holders(&mut self, primary: Endpoint, answer: HolderCheck) {
        let directory = &self.draft.directory;
        if self.deferred.holder_check.as_ref().is_some_and(|check| check.token == answer.token)
            && directory.has_shard(answer.shard)
            && directory.get_primary(answer.shard) == Some(primary)
        {
            self.deferred.needed_holders.insert(answer.shard, (primary, answer.peers));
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
