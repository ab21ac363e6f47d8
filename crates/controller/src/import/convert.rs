//! Maps the frozen types to today's.

use super::types as frozen;
use crate::state::{Batch, State, Tables};
use listcast_consensus::ConsensusError;
use listcast_directory::{
    Assignment, Change, ClusterSettings, Configuration, HostId, ImportedDirectory, LogPosition, PeerRecord, PeerState,
    ShardId, SiteId,
};
use listcast_wire::{Endpoint, PeerId, PeerIndex, decode};
use std::sync::Arc;

type Result<T> = std::result::Result<T, ConsensusError>;

pub fn decode_state(bytes: &[u8]) -> Result<(State, Vec<frozen::RaftMember>)> {
    let (chunks, tables): (Vec<&[u8]>, frozen::Tables) = decode(bytes)?;
    let mut imported = None;
    for chunk in chunks {
        let chunk: frozen::Chunk = decode(chunk)?;
        imported = imported.or(chunk.header.map(|header| convert_header(header, chunk.history_hash)));
        let Some(imported) = &mut imported else { break };
        imported
            .peers
            .extend(chunk.peers.into_iter().map(|(index, record)| (PeerIndex(index), convert_record(record))));
        for (shard, primary) in chunk.shards {
            imported.shards.push((convert_shard(shard)?, primary.map(PeerIndex)));
        }
    }
    let directory = imported.and_then(ImportedDirectory::into_directory);
    let directory = directory.ok_or_else(|| ConsensusError::from_cause("the directory is invalid"))?;
    let mut state = State { directory, tables: Tables::default() };
    let batch = frozen::Batch {
        deltas: Vec::new(),
        assignments: tables.assignments.into_iter().map(|(_, assignment)| assignment).collect(),
        storage_changes: tables.full_peers.into_iter().map(|index| (index, true)).collect(),
        site_distances: tables.site_distances,
        member_change: None,
    };
    apply_batch(&mut state, batch)?;
    Ok((state, tables.members))
}

pub fn apply_batch(state: &mut State, batch: frozen::Batch) -> Result<()> {
    for (version, changes) in batch.deltas {
        let changes = changes.into_iter().map(convert_change).collect::<Result<_>>()?;
        let delta = listcast_directory::Delta { version, ..state.directory.create_delta(changes) };
        state.directory.apply_delta(&delta).map_err(ConsensusError::from_cause)?;
    }
    let site_distances = batch.site_distances.into_iter();
    state.apply_batch(&Batch {
        assignments: batch.assignments.into_iter().map(convert_assignment).collect::<Result<_>>()?,
        storage_changes: batch
            .storage_changes
            .into_iter()
            .map(|(index, is_full)| (PeerIndex(index), is_full))
            .collect(),
        site_distances: site_distances.map(|((low, high), distance)| ((SiteId(low), SiteId(high)), distance)).collect(),
        ..Batch::default()
    })
}

fn convert_header(header: frozen::Header, history_hash: u64) -> ImportedDirectory {
    let frozen::ClusterSettings {
        replica_count,
        write_quorum,
        retention,
        initial_shard_count,
        peers_per_shard,
        max_payload_bytes,
    } = header.settings;
    ImportedDirectory {
        cluster_id: header.cluster_id,
        settings: ClusterSettings {
            replica_count,
            write_quorum,
            retention,
            initial_shard_count,
            peers_per_shard,
            max_payload_bytes,
            ..Default::default()
        },
        version: header.version,
        history_hash,
        index_limit: header.index_limit,
        controllers: header.controllers.into_iter().map(PeerIndex).collect(),
        site_names: header.site_names,
        revoked_peers: header.revoked_peers.into_iter().map(PeerId).collect(),
        peers: Vec::new(),
        shards: Vec::new(),
    }
}

fn convert_record(record: frozen::PeerRecord) -> PeerRecord {
    PeerRecord {
        peer_id: PeerId(record.peer_id),
        incarnation: record.incarnation,
        address: record.address,
        site: SiteId(record.site),
        host: HostId(record.host),
        exchange_key: record.exchange_key,
        is_storage: record.is_storage,
        state: convert_state(record.state),
    }
}

fn convert_state(state: frozen::PeerState) -> PeerState {
    match state {
        frozen::PeerState::Up => PeerState::Up,
        frozen::PeerState::Draining => PeerState::Draining,
        frozen::PeerState::Down => PeerState::Down,
    }
}

fn convert_shard(shard: frozen::ShardId) -> Result<ShardId> {
    shard.try_into().map_err(ConsensusError::from_cause)
}

fn convert_endpoint((index, incarnation): frozen::Endpoint) -> Endpoint {
    Endpoint { index: PeerIndex(index), incarnation }
}

fn convert_change(change: frozen::Change) -> Result<Change> {
    Ok(match change {
        frozen::Change::Admit { index, peer_id, address, site_name, host, exchange_key, is_storage } => {
            let (index, peer_id, host) = (PeerIndex(index), PeerId(peer_id), HostId(host));
            Change::Admit { index, peer_id, address, site_name, host, exchange_key, is_storage }
        }
        frozen::Change::SetState { index, state } => {
            Change::SetState { index: PeerIndex(index), state: convert_state(state) }
        }
        frozen::Change::Remove { index } => Change::Remove { index: PeerIndex(index) },
        frozen::Change::Revoke { peer_id } => Change::Revoke { peer_id: PeerId(peer_id) },
        frozen::Change::SetPrimary { shard, primary } => {
            Change::SetPrimary { shard: convert_shard(shard)?, primary: primary.map(PeerIndex) }
        }
        frozen::Change::Split { shard } => Change::Split { shard: convert_shard(shard)? },
        frozen::Change::SetControllers { controllers } => {
            Change::SetControllers { controllers: controllers.into_iter().map(PeerIndex).collect() }
        }
        frozen::Change::Restart { index, exchange_key } => Change::Restart { index: PeerIndex(index), exchange_key },
    })
}

fn convert_assignment(assignment: frozen::Assignment) -> Result<Arc<Assignment>> {
    let convert_configuration = |active: frozen::Configuration| Configuration {
        members: active.members.into_iter().map(convert_endpoint).collect(),
        start: LogPosition { epoch: active.start_epoch, index: active.start_index },
        incomplete_members: Vec::new(),
        accepted_loss_epoch: None,
        index_floor: 0,
        former_members: Vec::new(),
    };
    Ok(Arc::new(Assignment {
        shard: convert_shard(assignment.shard)?,
        revision: assignment.revision,
        directory_version: assignment.directory_version,
        epoch: assignment.epoch,
        primary: convert_endpoint(assignment.primary),
        active: assignment.active.map(convert_configuration),
        activation_count: assignment.activation_count,
        target: assignment.target.into_iter().map(convert_endpoint).collect(),
        sealed_since: None,
    }))
}
