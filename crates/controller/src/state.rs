//! The replicated state and the commands that change it. Both are stored: see `docs/reference/disk-format.md`.

use crate::legacy;
use crate::lifecycle::{LifecycleUpdate, Lifecycles};
use compact_str::CompactString;
use listcast_consensus::{ConsensusError, HistoryPosition, ImportedLog, Loss, StateMachine};
use listcast_directory::control::{CommandError, HostNames, MAX_HOST_QUERY_PEERS, OperatorCommand};
use listcast_directory::{
    AcceptedLoss, Assignment, Change, DeferredHome, Delta, Directory, HostId, PeerRecord, Prefix, RecentDeltas,
    ShardId, SiteId, Tenancy, TenancyChange, UserName,
};
use listcast_wire::{
    DirectoryVersion, PeerId, PeerIndex, as_positional, decode, decode_stored, decode_tagged, encode_into,
    encode_tagged_into, is_tagged, take_decoded, take_tagged,
};
use minicbor::{Decode, Encode};
use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::sync::Arc;

/// No counter of an assignment reaches this, so that incrementing one never overflows.
const MAX_COUNTER: u64 = 1 << 63;

const MAX_REFUSED_COMMAND_COUNT: usize = 4096;
const MAX_ACCEPTED_COMMAND_COUNT: usize = 4096;
const MAX_COMMAND_FLOOR_COUNT: usize = 16_384;

/// Refusals, oldest first, by the exchange key of the sender's process, its token and its command. A retransmission must
/// not take effect after its sender has reported the refusal, under any leader.
pub(crate) type RefusedCommands = Vec<(([u8; 32], u64, OperatorCommand), CommandError)>;

/// The exchange key of the sender's process, and its token, which grows with each command.
pub(crate) type CommandId = ([u8; 32], u64);

/// The round-trip time in milliseconds between two sites, the lower ID first.
pub(crate) type SiteDistances = BTreeMap<(SiteId, SiteId), u32>;

/// One command: the results of the leader's decisions, which followers apply without deciding anything.
#[derive(Debug, Default, PartialEq, Encode, Decode)]
pub(crate) struct Batch {
    #[cbor(n(0), with = "as_positional")]
    pub deltas: Vec<Delta>,
    /// New records. Each replaces the record of its shard or of that shard's parent.
    #[cbor(n(1), with = "as_positional")]
    pub assignments: Vec<Arc<Assignment>>,
    /// Whether each of these peers' storage is full.
    #[n(2)]
    pub storage_changes: Vec<(PeerIndex, bool)>,
    #[cbor(n(3), with = "as_positional")]
    pub site_distances: SiteDistances,
    #[cbor(n(4), with = "as_positional")]
    pub host_names: Vec<(PeerIndex, CompactString)>,
    #[cbor(n(5), with = "as_positional")]
    pub refused_commands: RefusedCommands,
    #[n(6)]
    pub lifecycle: Option<LifecycleUpdate>,
    /// Replaces [`Tables::recently_slow_hosts`].
    #[cbor(n(7), with = "as_positional", default)]
    pub recently_slow_hosts: Option<Vec<HostId>>,
    /// `Some(true)` creates [`Tables::storage_peers`]. It needs protocol version 6.
    #[n(8)]
    pub creates_storage_peers: Option<bool>,
    /// Empty until protocol version 6 is active.
    #[cbor(n(9), with = "as_positional", default)]
    pub accepted_commands: Vec<CommandId>,
    /// Additions to [`Tables::deferred_revocations`].
    #[cbor(n(10), with = "as_positional", default)]
    pub deferred_revocations: Vec<PeerId>,
    /// Each replaces the element of [`Tables::deferred_homes`] with its prefix, or is appended.
    #[cbor(n(11), with = "as_positional", default)]
    pub deferred_homes: Vec<DeferredHome>,
    /// The prefix of an element to remove from [`Tables::deferred_homes`].
    #[cbor(n(12), with = "as_positional", default)]
    pub finished_home: Option<Prefix>,
}

impl Batch {
    pub fn encode_command(&self) -> Vec<u8> {
        listcast_wire::audit_variants(&(&self.deltas, &self.refused_commands));
        let mut command = Vec::new();
        encode_tagged_into(self, &mut command);
        command
    }

    fn decode_command(command: &[u8]) -> Result<Self, ConsensusError> {
        Ok(decode_stored(command, legacy::convert_batch)?)
    }
}

/// The replicated state besides the directory.
#[derive(Default, Encode, Decode)]
pub(crate) struct Tables {
    /// Has no record for a shard that has never had a storage peer.
    #[cbor(n(0), with = "as_positional")]
    pub assignments: BTreeMap<ShardId, Arc<Assignment>>,
    #[n(1)]
    pub full_peers: BTreeSet<PeerIndex>,
    #[cbor(n(2), with = "as_positional")]
    pub site_distances: SiteDistances,
    /// By peer index. The directory has only their hashes, since every peer holds it.
    #[cbor(n(3), with = "as_positional")]
    pub host_names: Vec<CompactString>,
    /// The version of each peer's last decommission, which it is told if it ever returns.
    #[n(4)]
    pub decommission_versions: BTreeMap<PeerId, DirectoryVersion>,
    /// The last refusals.
    #[cbor(n(5), with = "as_positional")]
    pub refused_commands: RefusedCommands,
    /// Absent until protocol version 5 is active.
    #[n(6)]
    pub lifecycles: Option<Lifecycles>,
    /// The earliest first, and twice for a host with repeated verdicts. Empty until protocol version 5 is active.
    #[cbor(n(7), with = "as_positional", default)]
    pub recently_slow_hosts: Vec<HostId>,
    /// Includes each peer that has ever had storage. Absent until protocol version 6 is active.
    #[n(8)]
    pub storage_peers: Option<BTreeSet<PeerId>>,
    /// The last commands that have succeeded. Empty until protocol version 6 is active, like the next field.
    #[cbor(n(9), with = "as_positional", default)]
    pub accepted_commands: Vec<CommandId>,
    /// The highest token of each process whose result has been forgotten. The last one that was raised comes last.
    #[cbor(n(10), with = "as_positional", default)]
    pub command_floors: Vec<CommandId>,
    /// Present in a successor. Like the next field it needs no activation: release 0.5.0 drops it, and inherits less.
    #[n(11)]
    pub predecessor: Option<Predecessor>,
    /// The peers that a predecessor has revoked, and whose disks the successor may still need.
    #[cbor(n(12), with = "as_positional", default)]
    pub deferred_revocations: Vec<PeerId>,
    /// The time of each kick that a successor or one of its ancestors has forgotten, which it must not inherit again.
    #[cbor(n(13), with = "as_positional", default)]
    pub forgotten_kicks: BTreeMap<UserName, u64>,
    /// No decision depends on these, so they may differ between controllers.
    #[cbor(n(14), with = "as_positional", default)]
    pub recent_deltas: RecentDeltas,
    /// The predecessor's homes that are yet to be proposed, in order. Like `predecessor`, it needs no activation.
    #[cbor(n(15), with = "as_positional", default)]
    pub deferred_homes: Vec<DeferredHome>,
}

/// The state from which a successor has started.
#[derive(Clone, Copy, Encode, Decode)]
pub(crate) struct Predecessor {
    /// Identifies its history.
    #[n(0)]
    pub restored_version: DirectoryVersion,
    #[n(1)]
    pub tenancy_revision: u64,
    /// Whether it is that of a backup. No shard then has data that depends on a later directory.
    #[n(2)]
    pub is_backup: bool,
    /// The time of its latest kick, or 0.
    #[cbor(n(3), default)]
    pub last_kick_time_ms: u64,
}

fn drain_oldest<T>(items: &mut Vec<T>, max_count: usize) -> std::vec::Drain<'_, T> {
    items.drain(..items.len().saturating_sub(max_count))
}

impl Tables {
    fn record_commands(&mut self, batch: &Batch, keeps_floors: bool) {
        self.refused_commands.extend(&batch.refused_commands);
        self.accepted_commands.extend(&batch.accepted_commands);
        let refused = drain_oldest(&mut self.refused_commands, MAX_REFUSED_COMMAND_COUNT);
        let accepted = drain_oldest(&mut self.accepted_commands, MAX_ACCEPTED_COMMAND_COUNT);
        for (key, token) in refused.map(|((key, token, _), _)| (key, token)).chain(accepted).filter(|_| keeps_floors) {
            let index = self.command_floors.iter().rposition(|floor| floor.0 == key);
            let floor = index.map_or(token, |index| self.command_floors.remove(index).1.max(token));
            self.command_floors.push((key, floor));
        }
        drain_oldest(&mut self.command_floors, MAX_COMMAND_FLOOR_COUNT);
    }

    fn update_deferred_homes(&mut self, batch: &Batch) {
        for home in &batch.deferred_homes {
            match self.deferred_homes.iter_mut().find(|other| other.namespace.prefix == home.namespace.prefix) {
                Some(other) => other.clone_from(home),
                None => self.deferred_homes.push(home.clone()),
            }
        }
        self.deferred_homes.retain(|home| Some(home.namespace.prefix) != batch.finished_home);
    }

    /// Returns the answer to a command that `self` or `batch` may have decided already. It must not be decided again.
    pub fn find_command_result(
        &self,
        batch: &Batch,
        request @ (key, token, _): ([u8; 32], u64, OperatorCommand),
    ) -> Option<Result<(), CommandError>> {
        let mut refusals = self.refused_commands.iter().chain(&batch.refused_commands);
        if let Some(&(_, error)) = refusals.find(|(refused, _)| *refused == request) {
            return Some(Err(error));
        }
        if self.accepted_commands.iter().chain(&batch.accepted_commands).any(|&id| id == (key, token)) {
            return Some(Ok(()));
        }
        // The sender reports this error as an unknown outcome.
        self.command_floors
            .iter()
            .any(|floor| floor.0 == key && token <= floor.1)
            .then_some(Err(CommandError::Conflict))
    }
}

/// Everything that the controllers replicate.
pub(crate) struct State {
    pub directory: Directory,
    pub tables: Tables,
}

fn validate_assignment(assignment: &Assignment) -> Result<(), ConsensusError> {
    let &Assignment { shard, epoch, revision, activation_count, .. } = assignment;
    match epoch.max(revision).max(activation_count) {
        ..MAX_COUNTER => Ok(()),
        counter => Err(ConsensusError::from_cause(format!(
            "the epoch, revision and activation_count of shard {shard} must be below {MAX_COUNTER}, got {counter}"
        ))),
    }
}

impl State {
    /// Returns the first delta of the successor cluster that `loss` starts. It raises the index floor of every shard.
    fn create_restore_delta(&self, Loss { final_id, wall_time }: Loss, generation_id: u64) -> Delta {
        let floor_versions = self.tables.assignments.values().map(|assignment| assignment.get_floor_version());
        let loss = AcceptedLoss { wall_time, random_value: generation_id };
        let version = loss.choose_version(floor_versions.fold(self.directory.version(), u64::max));
        let changes = vec![Change::Restore, Change::StartGeneration { generation_id }, Change::SetFinalId { final_id }];
        Delta { version, ..self.directory.create_delta(changes) }
    }

    /// Omits the peers that are not in the directory.
    pub(crate) fn list_host_names(&self, peer_ids: &[PeerId]) -> HostNames {
        let find_name = |peer_id: &PeerId| {
            let index = self.directory.find_index(peer_id)?;
            Some((*peer_id, self.tables.host_names.get(index.0 as usize)?.to_string()))
        };
        peer_ids.iter().take(MAX_HOST_QUERY_PEERS).filter_map(find_name).collect()
    }

    /// Returns whether `peer_id` may have had storage at any time, and so may hold sealed segments. Release 0.5.0 has not
    /// recorded that, so it is assumed of each of its peers without a lease.
    pub(crate) fn may_have_had_storage(&self, peer_id: &PeerId) -> bool {
        match &self.tables.storage_peers {
            Some(storage_peers) => storage_peers.contains(peer_id),
            None => self.tables.lifecycles.as_ref().is_none_or(|lifecycles| !lifecycles.leases.contains_key(peer_id)),
        }
    }

    fn create_storage_peers(&mut self) {
        let absent_peers = self.tables.lifecycles.iter().flat_map(|lifecycles| lifecycles.absences.keys().copied());
        let peers = self.directory.iter_peers().map(|(_, record)| record.peer_id).chain(absent_peers);
        let peers = peers.chain(self.tables.decommission_versions.keys().copied());
        self.tables.storage_peers = Some(peers.filter(|peer_id| self.may_have_had_storage(peer_id)).collect());
    }

    fn validate_assignments(&self) -> Result<(), ConsensusError> {
        self.tables.assignments.values().try_for_each(|assignment| validate_assignment(assignment))
    }

    /// Must precede the application of `delta`. It records the first [`Tenancy::MAX_KICK_COUNT`] users.
    fn record_forgotten_kicks(&mut self, delta: &Delta) {
        let Tables { predecessor: Some(_), forgotten_kicks, .. } = &mut self.tables else { return };
        for change in &delta.changes {
            if let Change::Tenancy(change) = change
                && let TenancyChange::ForgetKick(user) = **change
                && let Some(&time_ms) = self.directory.tenancy().kicks().get(&user)
                && (forgotten_kicks.len() < Tenancy::MAX_KICK_COUNT || forgotten_kicks.contains_key(&user))
            {
                forgotten_kicks.insert(user, time_ms);
            }
        }
    }

    pub fn apply_batch(&mut self, batch: &Batch) -> Result<(), ConsensusError> {
        if batch.creates_storage_peers == Some(true) {
            self.create_storage_peers();
        }
        batch.lifecycle.iter().for_each(|update| self.begin_lifecycle_update(update));
        self.tables.deferred_revocations.extend(&batch.deferred_revocations);
        for delta in &batch.deltas {
            let skipped_count = delta.version.saturating_sub(self.directory.version() + 1);
            self.record_forgotten_kicks(delta);
            self.directory.apply_delta(delta).map_err(ConsensusError::from_cause)?;
            self.track_lifecycles(delta);
            let tables = &mut self.tables;
            tables.recent_deltas.push_delta(delta, &self.directory);
            tables.decommission_versions.extend(delta.changes.iter().filter_map(|change| match *change {
                Change::Decommission { peer_id } => Some((peer_id, delta.version)),
                _ => None,
            }));
            if let Some(storage_peers) = &mut tables.storage_peers {
                storage_peers.extend(delta.changes.iter().filter_map(|change| match *change {
                    Change::Admit { peer_id, is_storage: true, .. } => Some(peer_id),
                    _ => None,
                }));
            }
            // After a restore, replicas may hold epochs and revisions of the lost history.
            for assignment in tables.assignments.values_mut().take_while(|_| skipped_count > 0) {
                let assignment = Arc::make_mut(assignment);
                assignment.epoch = match self.directory.get_index_floor() {
                    // A restore that was stored before restores had an index floor must replay as it did.
                    0 => assignment.epoch.saturating_add(skipped_count),
                    _ => assignment.get_epoch_after_loss(&self.directory),
                };
                assignment.revision = assignment.revision.saturating_add(skipped_count);
                assignment.directory_version = delta.version;
                validate_assignment(assignment)?;
            }
        }
        batch.lifecycle.iter().for_each(|update| self.finish_lifecycle_update(update));
        let tables = &mut self.tables;
        for assignment in &batch.assignments {
            validate_assignment(assignment)?;
            if let Some(parent) = assignment.shard.get_parent() {
                tables.assignments.remove(&parent);
            }
            tables.assignments.insert(assignment.shard, assignment.clone());
        }
        for &(index, is_full) in &batch.storage_changes {
            _ = if is_full { tables.full_peers.insert(index) } else { tables.full_peers.remove(&index) };
        }
        tables.deferred_revocations.retain(|peer_id| !self.directory.is_revoked(peer_id));
        tables.update_deferred_homes(batch);
        tables.record_commands(batch, self.directory.is_version_6_active());
        tables.site_distances.extend(&batch.site_distances);
        batch.recently_slow_hosts.iter().for_each(|hosts| tables.recently_slow_hosts.clone_from(hosts));
        tables.host_names.resize(self.directory.index_limit() as usize, CompactString::default());
        for (index, host_name) in &batch.host_names {
            if let Some(slot) = tables.host_names.get_mut(index.0 as usize) {
                slot.clone_from(host_name);
            }
        }
        Ok(())
    }

    fn publish_batch(&mut self, batch: Batch, outputs: &mut Vec<Delta>) -> Result<(), ConsensusError> {
        self.apply_batch(&batch)?;
        outputs.extend(batch.deltas);
        Ok(())
    }
}

impl StateMachine for State {
    type Output = Delta;

    fn apply_command(&mut self, command: &[u8], outputs: &mut Vec<Delta>) -> Result<(), ConsensusError> {
        self.publish_batch(Batch::decode_command(command)?, outputs)
    }

    fn start_generation(
        &mut self,
        generation_id: u64,
        loss: Option<Loss>,
        outputs: &mut Vec<Delta>,
    ) -> Result<(), ConsensusError> {
        if loss.is_some() {
            self.tables.predecessor = Some(Predecessor {
                restored_version: self.directory.restored_version(),
                tenancy_revision: self.directory.tenancy().revision(),
                is_backup: false,
                last_kick_time_ms: self.directory.tenancy().kicks().values().copied().max().unwrap_or_default(),
            });
        }
        let delta = match loss {
            Some(loss) => self.create_restore_delta(loss, generation_id),
            None => self.directory.create_delta(vec![Change::StartGeneration { generation_id }]),
        };
        self.publish_batch(Batch { deltas: vec![delta], ..Batch::default() }, outputs)
    }

    fn get_version_after<'a>(&self, commands: impl Iterator<Item = &'a [u8]>) -> u64 {
        let deltas = commands.filter_map(|command| Batch::decode_command(command).ok()).flat_map(|batch| batch.deltas);
        deltas.last().map_or(self.directory.version(), |delta| delta.version)
    }

    fn get_history_position(&self) -> Option<HistoryPosition> {
        let position = self.directory.get_position()?;
        Some(HistoryPosition { generation_id: position.generation_id, version: position.version })
    }

    fn has_ancestor(&self, HistoryPosition { generation_id, version }: HistoryPosition) -> bool {
        self.directory.has_ancestor(generation_id, version)
    }

    fn get_restored_version(&self) -> u64 {
        self.directory.restored_version()
    }

    fn find_address(&self, peer_id: &PeerId) -> Option<SocketAddr> {
        find_peer(&self.directory, peer_id).map(|(_, record)| record.address)
    }

    fn encode_snapshot(&self, buffer: &mut Vec<u8>) {
        encode_tagged_into(&self.tables, buffer);
        encode_into(&self.directory, buffer);
    }

    fn decode_snapshot(mut bytes: &[u8]) -> Result<Self, ConsensusError> {
        let state = if is_tagged(bytes) {
            let tables = take_tagged(&mut bytes)?;
            let directory = decode(bytes).map_err(|error| match Directory::has_outdated_encoder(bytes) {
                true => ConsensusError::OutdatedEncoder,
                false => error.into(),
            })?;
            Self { tables, directory }
        } else {
            Self { directory: take_decoded(&mut bytes)?, tables: decode_tagged(&legacy::convert_tables(bytes)?)? }
        };
        state.validate_assignments().map(|()| state)
    }

    fn import_log(checkpoint: &[u8], records: &[Vec<u8>]) -> Result<Option<ImportedLog<Self>>, ConsensusError> {
        let log = crate::import::import_log(checkpoint, records)?;
        log.iter().try_for_each(|log| log.state.validate_assignments()).map(|()| log)
    }
}

/// Returns the index and the record of `peer_id`, whatever its state.
pub(crate) fn find_peer(directory: &Directory, peer_id: &PeerId) -> Option<(PeerIndex, PeerRecord)> {
    let index = directory.find_index(peer_id)?;
    Some((index, directory.get_peer(index)?))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn decommission_stays_in_a_snapshot_after_the_directory_has_forgotten_it() {
        let mut state = State { directory: Directory::new([0; 16], Default::default()), tables: Tables::default() };
        let peer_id = PeerId([1; 16]);
        for change in [Change::Decommission { peer_id }, Change::ForgetDecommissions { version: 1 }] {
            let deltas = vec![state.directory.create_delta(vec![change])];
            state.apply_batch(&Batch { deltas, ..Batch::default() }).unwrap();
        }
        let mut snapshot = Vec::new();
        state.encode_snapshot(&mut snapshot);
        assert_eq!(State::decode_snapshot(&snapshot).unwrap().tables.decommission_versions, [(peer_id, 1)].into());
    }

    #[test]
    fn snapshot_keeps_each_peer_that_has_had_storage_or_has_preceded_the_table() {
        let mut state = State { directory: Directory::new([0; 16], Default::default()), tables: Tables::default() };
        for (number, has_storage, creates_table) in
            [(0, false, false), (1, true, true), (1, false, false), (2, false, false)]
        {
            let mut change = listcast_directory::testing::create_admission(number, "main", number);
            if let Change::Admit { is_storage, .. } = &mut change {
                *is_storage = has_storage;
            }
            let deltas = vec![state.directory.create_delta(vec![change])];
            let batch = Batch { deltas, creates_storage_peers: creates_table.then_some(true), ..Batch::default() };
            state.apply_command(&batch.encode_command(), &mut Vec::new()).unwrap();
        }
        let mut snapshot = Vec::new();
        state.encode_snapshot(&mut snapshot);
        let state = State::decode_snapshot(&snapshot).unwrap();
        assert_eq!([0, 1, 2].map(|number| state.may_have_had_storage(&PeerId([number; 16]))), [true, true, false]);
    }

    #[test]
    fn snapshot_keeps_the_last_refusals() {
        let mut state = State { directory: Directory::new([0; 16], Default::default()), tables: Tables::default() };
        let create_refusal = |token| (([1; 32], token, OperatorCommand::BeginDrain), CommandError::Conflict);
        let refused_commands = (0..=MAX_REFUSED_COMMAND_COUNT as u64).map(create_refusal).collect();
        let (batch, mut snapshot) = (Batch { refused_commands, ..Batch::default() }, Vec::new());
        state.apply_command(&batch.encode_command(), &mut Vec::new()).unwrap();
        state.encode_snapshot(&mut snapshot);
        assert_eq!(State::decode_snapshot(&snapshot).unwrap().tables.refused_commands, batch.refused_commands[1..]);
    }

    #[test]
    fn counter_that_could_overflow_is_rejected_in_a_command_and_in_a_snapshot() {
        for [epoch, revision, activation_count] in [[1, 1, 1], [u64::MAX, 1, 1], [1, u64::MAX, 1], [1, 1, u64::MAX]] {
            let is_valid = [epoch, revision, activation_count] == [1; 3];
            let assignment =
                Arc::new(Assignment { epoch, revision, activation_count, ..Assignment::new(ShardId::ROOT) });
            let mut state = State { directory: Directory::new([0; 16], Default::default()), tables: Tables::default() };
            let batch = Batch { assignments: vec![assignment.clone()], ..Batch::default() };
            assert_eq!(state.apply_batch(&batch).is_ok(), is_valid);
            state.tables.assignments.insert(ShardId::ROOT, assignment);
            let mut snapshot = Vec::new();
            state.encode_snapshot(&mut snapshot);
            assert_eq!(State::decode_snapshot(&snapshot).is_ok(), is_valid);
        }
    }
}
