//! The commands and snapshots that each release has stored. They include the directory's deltas and snapshot.
//!
//! A golden file is a snapshot, commands, and the snapshot after them, which a replay of the commands must give.

use crate::state::{Batch, State, Tables};
use listcast_consensus::StateMachine;
use listcast_directory::control::{CommandError, OperatorCommand};
use listcast_directory::testing::create_admission;
use listcast_directory::{
    Assignment, Change, ClusterSettings, ClusterToken, Configuration, Delta, Directory, LogPosition, NameFloor,
    Namespace, PeerState, ProposalOutcome, ProtocolRange, Release, Right, Rights, ShardId, SiteId, TenancyChange,
};
use listcast_golden::{Line, assert_all_variants, read_files};
use listcast_wire::{Endpoint, PeerId, PeerIndex, decode_stored, encode, encode_tagged};
use std::time::Duration;

fn list_changes() -> Vec<Change> {
    let [low_shard, high_shard] = ShardId::ROOT.get_children().unwrap();
    let mut changes = Vec::from_iter(
        (0..7).map(|number| create_admission(number, ["east", "west"][usize::from(number % 2)], number)),
    );
    changes.extend([
        Change::StartGeneration { generation_id: 1 << 60 },
        Change::SetFinalId { final_id: [9; 16] },
        Change::SetState { index: PeerIndex(1), state: PeerState::Down },
        Change::SetState { index: PeerIndex(2), state: PeerState::Draining },
        Change::Restart { index: PeerIndex(0), exchange_key: [8; 32] },
        Change::StopStorage { index: PeerIndex(2) },
        Change::RememberPeer { index: PeerIndex(3) },
        Change::Remove { index: PeerIndex(3) },
        Change::AgeRemovedPeers,
        Change::Revoke { peer_id: PeerId([4; 16]) },
        Change::Decommission { peer_id: PeerId([5; 16]) },
        Change::ForgetDecommissions { version: 2 },
        Change::SetPrimary { shard: low_shard, primary: Some(PeerIndex(6)) },
        Change::Split { shard: high_shard },
        Change::SetControllers { controllers: vec![PeerIndex(6), PeerIndex(0)] },
        Change::SetRetention { retention: Duration::from_millis(7_200_500) },
        Change::Restore,
        Change::TrustLogs { version: 11 },
        Change::AcceptShardLoss,
        Change::SetForgottenRemovalVersion { version: 12 },
        Change::MarkFounderUnproven,
        Change::SetRelease {
            index: PeerIndex(6),
            release: Release { number: [1, 2, 3], protocols: ProtocolRange { min: 4, max: 5 } },
        },
        Change::ActivateVersion { version: 5 },
        Change::StartGeneration { generation_id: 1 << 61 },
    ]);
    changes.extend(list_tenancy_changes().map(|change| Change::Tenancy(change.into())));
    changes.push(Change::SetSegmentCopyCount { copy_count: 7 });
    changes.push(Change::ConfirmTenancy { revision: 15 });
    let create_directory = || Directory::new([7; 16], ClusterSettings::default());
    let mut predecessor = create_directory();
    predecessor.apply_changes(changes.clone()).unwrap();
    let tenancy = listcast_directory::InheritedDirectory::new(&predecessor, true).tenancy.unwrap();
    changes.push(Change::InheritHomes(tenancy.find_later_homes(&create_directory()).unwrap().into()));
    changes
}

fn list_tenancy_changes() -> [TenancyChange; 15] {
    let [prefix, other_prefix] = ["team-a/", "team-b/"].map(|prefix| prefix.parse().unwrap());
    let rights = Rights::from_slice(&[Right::Send, Right::Join]);
    let token =
        ClusterToken { prefix, rights, stored_key: [6; 32], created_at_ms: 1 << 40, expires_at_ms: Some(1 << 41) };
    let home_namespace = Namespace { prefix: other_prefix, site: Some(SiteId(0)), ..Namespace::default() };
    [
        TenancyChange::CreateToken(token),
        TenancyChange::CreateToken(ClusterToken { rights: Rights::from_slice(&[Right::Read, Right::Admin]), ..token }),
        TenancyChange::RevokeToken(1),
        TenancyChange::SetNamespace(Namespace {
            id: 4,
            prefix,
            max_bytes: Some(1 << 30),
            group_levels: Some(2),
            site: None,
        }),
        TenancyChange::SetNamespace(Namespace { id: 5, prefix: other_prefix, ..Namespace::default() }),
        TenancyChange::DeleteNamespace(other_prefix),
        TenancyChange::SetNamespace(Namespace { id: 7, ..home_namespace }),
        TenancyChange::EndProposal(ProposalOutcome::PrefixInUse),
        TenancyChange::SetNamespace(Namespace { id: 9, ..home_namespace }),
        TenancyChange::EndProposal(ProposalOutcome::Unanswered(ShardId::ROOT)),
        TenancyChange::SetNamespace(Namespace { id: 11, ..home_namespace }),
        TenancyChange::EndProposal(ProposalOutcome::Created(NameFloor { sequence: 12, log_index: 13 })),
        TenancyChange::KickUser("alice".parse().unwrap(), 1 << 40),
        TenancyChange::KickUser("bob".parse().unwrap(), 1 << 40),
        TenancyChange::ForgetKick("bob".parse().unwrap()),
    ]
}

fn list_refusals() -> Vec<(OperatorCommand, CommandError)> {
    let (peer_id, shard, wall_time) = (PeerId([1; 16]), ShardId::ROOT, Duration::from_secs(1_800_000_000));
    let (retention, expected_retention) = (Duration::from_secs(60), Duration::from_secs(90));
    vec![
        (OperatorCommand::Revoke { peer_id }, CommandError::SenderRevoked),
        (OperatorCommand::Decommission { peer_id }, CommandError::TooManyDecommissions),
        (OperatorCommand::SetRetention { retention, expected_retention }, CommandError::Conflict),
        (
            OperatorCommand::RecoverControllers { accepts_data_loss: true, version: 3, wall_time },
            CommandError::ControllerQuorum,
        ),
        (OperatorCommand::TrustLogs { version: 4 }, CommandError::TooFewHosts),
        (OperatorCommand::RetiredRestore(5, wall_time), CommandError::Conflict),
        (OperatorCommand::RecoverShard { shard, epoch: 6, wall_time }, CommandError::ShardQuorum(shard)),
        (
            OperatorCommand::SetPeerExpiry { peer_expiry: Some(retention), expected_peer_expiry: None },
            CommandError::Conflict,
        ),
        (OperatorCommand::BeginDrain, CommandError::TooFewRemainingHosts { required_count: 2, available_count: 1 }),
        (OperatorCommand::ChangeTenancy { revision: 8, change: list_tenancy_changes()[0] }, CommandError::Conflict),
        (OperatorCommand::SetSegmentCopyCount { copy_count: 6, expected_copy_count: Some(5) }, CommandError::Conflict),
        (
            OperatorCommand::SetSettings(listcast_directory::control::SettingsChange {
                segment_copy_count: Some((6, Some(5))),
                peer_expiry: Some((Some(retention), None)),
                retention: Some((retention, expected_retention)),
            }),
            CommandError::Conflict,
        ),
        (OperatorCommand::AnnounceLoss { version: 9 }, CommandError::SenderRevoked),
        (OperatorCommand::FinishDrain, CommandError::RolesRemain),
        (OperatorCommand::LowerReplicaTarget { version: 7 }, CommandError::Conflict),
        (
            OperatorCommand::ActivateVersion { version: 6 },
            CommandError::OutdatedPeers { version: 6, peer_count: 2, peer_id },
        ),
    ]
}

fn create_assignment(shard: ShardId, accepted_loss_epoch: Option<u64>, index_floor: u64) -> Assignment {
    let list_endpoints = |indexes: &[u32]| {
        Vec::from_iter(
            indexes.iter().map(|&index| Endpoint { index: PeerIndex(index), incarnation: u64::from(index) + 1 }),
        )
    };
    let active = Configuration {
        members: list_endpoints(&[6, 0, 1]),
        start: LogPosition { epoch: 20, index: 21 },
        incomplete_members: list_endpoints(&[1]),
        former_members: list_endpoints(&[2]),
        accepted_loss_epoch,
        index_floor,
    };
    Assignment {
        shard,
        revision: 22,
        directory_version: 23,
        epoch: 24,
        primary: active.members[0],
        active: Some(active),
        activation_count: 25,
        target: list_endpoints(&[6, 0]),
        sealed_since: None,
    }
}

fn encode_snapshot(state: &State) -> Line {
    let mut snapshot = Vec::new();
    state.encode_snapshot(&mut snapshot);
    Line::new("snapshot", &[&snapshot])
}

fn create_lines() -> Vec<Line> {
    let settings =
        ClusterSettings { initial_shard_count: 2, retention: Duration::from_secs(3600), ..ClusterSettings::default() };
    let mut state = State { directory: Directory::new([7; 16], settings), tables: Tables::default() };
    state.tables.predecessor = Some(crate::state::Predecessor {
        restored_version: 46,
        tenancy_revision: 47,
        is_backup: true,
        last_kick_time_ms: 48,
    });
    state.tables.forgotten_kicks.insert("alice".parse().unwrap(), 49);
    let mut lines = vec![encode_snapshot(&state)];
    let mut apply_batch = |state: &mut State, batch: Batch| {
        lines.push(Line::new("command", &[&batch.encode_command()]));
        state.apply_batch(&batch).unwrap();
    };
    let [low_shard, high_shard] = ShardId::ROOT.get_children().unwrap();
    let [third_shard, fourth_shard] = high_shard.get_children().unwrap();
    let assignments = vec![create_assignment(low_shard, None, 0).into()];
    apply_batch(&mut state, Batch { assignments, ..Batch::default() });
    for change in list_changes() {
        let skipped_count = if change == Change::Restore { 1 << 24 } else { 0 };
        let delta = state.directory.create_delta(vec![change]);
        let deltas = vec![Delta { version: delta.version + skipped_count, ..delta }];
        apply_batch(&mut state, Batch { deltas, ..Batch::default() });
    }
    let refusals = list_refusals().into_iter().map(|(command, error)| (([3; 32], 30, command), error));
    let batch = Batch {
        assignments: vec![
            create_assignment(third_shard, Some(19), 0).into(),
            create_assignment(fourth_shard, Some(18), 1 << 50).into(),
        ],
        storage_changes: vec![(PeerIndex(0), true), (PeerIndex(1), false)],
        site_distances: [((SiteId(0), SiteId(1)), 80)].into(),
        host_names: vec![(PeerIndex(6), "host".into())],
        refused_commands: refusals.collect(),
        accepted_commands: vec![([9; 32], 44)],
        deferred_revocations: vec![PeerId([45; 16])],
        deferred_homes: vec![listcast_directory::DeferredHome {
            namespace: listcast_directory::Namespace { id: 50, prefix: "late/".parse().unwrap(), ..Default::default() },
            site_name: "site".into(),
            is_deleted: true,
        }],
        finished_home: "finished/".parse().ok(),
        recently_slow_hosts: Some(vec![listcast_directory::HostId(43)]),
        creates_storage_peers: Some(true),
        lifecycle: Some(crate::lifecycle::LifecycleUpdate {
            clock: Duration::from_secs(40),
            peer_expiry: Some(Duration::from_secs(41)),
            leases: vec![(PeerId([1; 16]), Some(Duration::from_secs(42))), (PeerId([2; 16]), None)],
            expired_peers: vec![PeerId([5; 16])],
            forgotten_peers: vec![PeerId([6; 16])],
            forgotten_version: Some(3),
            restored_version: Some(4),
        }),
        ..Batch::default()
    };
    apply_batch(&mut state, batch);
    lines.push(encode_snapshot(&state));
    lines
}

#[test]
fn replay_of_each_release_gives_its_snapshot() {
    let files = read_files("golden", create_lines);
    let commands = files.iter().flat_map(|(_, lines)| lines).filter(|line| line.name == "command");
    let batches = Vec::from_iter(
        commands.map(|line| decode_stored::<Batch>(&line.values[0], crate::legacy::convert_batch).unwrap()),
    );
    let deltas = batches.iter().flat_map(|batch| &batch.deltas);
    assert_all_variants::<Change>(deltas.flat_map(|delta| &delta.changes).map(encode));
    let refusals = batches.iter().flat_map(|batch| &batch.refused_commands);
    assert_all_variants::<OperatorCommand>(refusals.clone().map(|((_, _, command), _)| encode(command)));
    assert_all_variants::<CommandError>(refusals.map(|(_, error)| encode(error)));
    for (version, lines) in files {
        let [first, commands @ .., last] = &lines[..] else { panic!("the file of release {version} is too short") };
        let [mut replayed, loaded] = [first, last].map(|line| State::decode_snapshot(&line.values[0]).unwrap());
        commands.iter().for_each(|line| replayed.apply_command(&line.values[0], &mut Vec::new()).unwrap());
        if ["0.2.0", "0.3.0", "0.4.0", "0.5.0"].contains(&&version[..]) {
            replayed.tables.recent_deltas = Default::default();
        }
        if version == "0.2.0" {
            // That release stored neither the decommissions' versions nor the peers' first incarnations.
            replayed.tables.decommission_versions.clear();
            let summarize_state = |State { directory, tables }: &State| {
                let peers =
                    Vec::from_iter((0..directory.index_limit()).map(|index| directory.get_peer(PeerIndex(index))));
                (
                    encode_tagged(tables),
                    directory.settings().clone(),
                    directory.get_position(),
                    directory.history_hash(),
                    peers,
                )
            };
            assert_eq!(summarize_state(&replayed), summarize_state(&loaded));
        } else {
            assert_eq!(encode_snapshot(&replayed), encode_snapshot(&loaded), "release {version}");
        }
        let last_assignment = loaded.tables.assignments.values().last().unwrap();
        let index_floor = if version == "0.2.0" { 0 } else { 1 << 50 };
        assert_eq!(**last_assignment, create_assignment(last_assignment.shard, Some(18), index_floor));
    }
}
