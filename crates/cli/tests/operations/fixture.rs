//! Data directories that earlier releases wrote, which every later release must read. tests/fixtures/README.md
//! describes them.

use crate::{
    connect_client,
    support::{await_in_time, create_options, run_command, wait_until},
};
use futures_util::future::try_join_all;
use listcast_client::{Client, ErrorCode, Event, GroupName, PeerId, Sequence, SubscribeOptions};
use listcast_local_cluster::{LocalCluster, LocalClusterOptions};
use std::{
    cmp::Ordering,
    collections::BTreeMap,
    fs,
    net::{Ipv4Addr, UdpSocket},
    ops::RangeInclusive,
    path::{Path, PathBuf},
};
use tokio::process::Command;

const RELEASES: [&str; 5] = ["0.1.0", "0.2.0", "0.3.0", "0.4.0", "0.5.0"];
const PEER_COUNT: usize = 3;
/// The data directories remember these ports, which are outside the ephemeral range.
const BASE_PORT: u16 = 17_400;
/// The first is written before a checkpoint, and the second only to the log.
const PHASES: [&str; 2] = ["checkpointed", "logged"];
const MESSAGE_COUNT: Sequence = 10;
const ACKED_SEQUENCE: Sequence = 4;
/// Two backlogs of this many messages of 4 KiB cause a checkpoint.
const BACKLOG_COUNT: Sequence = 1100;

pub fn get_fixture_directory() -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/fixtures")
}

fn name_group(phase: &str, purpose: &str) -> GroupName {
    format!("{phase}/{purpose}").parse().unwrap()
}

fn create_payload(group: &GroupName, sequence: Sequence) -> Vec<u8> {
    let mut payload = format!("{} {sequence}", group.as_str()).into_bytes();
    if group.as_str().ends_with("backlog") {
        payload.resize(4096, 0);
    }
    payload
}

async fn send_range(sender: &Client, group: &GroupName, sequences: RangeInclusive<Sequence>) {
    for sequence in sequences {
        let key = format!("key-{sequence}");
        assert_eq!(sender.send_with_key(group, create_payload(group, sequence), &key).await, Ok(sequence));
    }
}

/// Node 0 sends, node 1 is the member that is owed the messages, and node 2 is a second admin.
pub async fn connect_clients(cluster: &LocalCluster) -> [Client; PEER_COUNT] {
    [connect_client(cluster, 0).await, connect_client(cluster, 1).await, connect_client(cluster, 2).await]
}

async fn write_groups([sender, member, admin]: &[Client; PEER_COUNT], phase: &str) {
    let groups = ["acked", "deleted", "left"].map(|purpose| name_group(phase, purpose));
    for (group, is_open) in groups.iter().zip([true, false, false]) {
        sender.create_group(group, vec![member.peer_id()], is_open).await.unwrap();
        send_range(sender, group, 1..=MESSAGE_COUNT).await;
    }
    let [acked, deleted, left] = groups;
    member.ack_durably(&acked, ACKED_SEQUENCE).await.unwrap();
    sender.set_admin(&acked, admin.peer_id(), true).await.unwrap();
    sender.delete_group(&deleted).await.unwrap();
    member.leave(&left, None).await.unwrap();
    send_range(sender, &left, MESSAGE_COUNT + 1..=MESSAGE_COUNT + 1).await;
}

pub async fn read_counters(cluster: &LocalCluster, name: &str) -> Vec<u64> {
    let statuses = try_join_all((0..PEER_COUNT).map(|index| cluster.get_json(index, "/v1/status"))).await.unwrap();
    statuses.iter().map(|status| status["counters"][name].as_u64().unwrap()).collect()
}

#[tokio::test]
#[ignore = "writes the fixture of the last release with its executable in LISTCAST_BINARY"]
async fn write_fixture() {
    let archive = get_fixture_directory().join(format!("{}.tar.xz", RELEASES.last().unwrap()));
    let executable = std::env::var_os("LISTCAST_BINARY").unwrap().into();
    let options = LocalClusterOptions { executable, base_port: Some(BASE_PORT), ..create_options(PEER_COUNT as u8) };
    let cluster = LocalCluster::start(options).await.unwrap();
    let clients = connect_clients(&cluster).await;
    write_groups(&clients, PHASES[0]).await;
    for (purpose, member) in [("backlog", &clients[1]), ("second-backlog", &clients[2])] {
        let backlog = name_group(PHASES[0], purpose);
        clients[0].create_group(&backlog, vec![member.peer_id()], false).await.unwrap();
        send_range(&clients[0], &backlog, 1..=BACKLOG_COUNT).await;
    }
    wait_until(async || read_counters(&cluster, "storage_row_bytes").await.iter().all(|&size| size > 1 << 20)).await;
    let checkpoint_counts = read_counters(&cluster, "shard_checkpoint_count").await;
    write_groups(&clients, PHASES[1]).await;
    assert_eq!(read_counters(&cluster, "shard_checkpoint_count").await, checkpoint_counts);
    write_archive(&cluster, &archive).await;
}

pub async fn write_archive(cluster: &LocalCluster, archive: &Path) {
    assert!(!archive.exists(), "{archive:?} exists, and the fixture of a release must not change");
    // All nodes stop at once, as in a power failure, so that none reacts to the end of another.
    (0..PEER_COUNT).for_each(|index| cluster.pause_node(index).unwrap());
    try_join_all((0..PEER_COUNT).map(|index| cluster.kill_node(index))).await.unwrap();
    let mut command = Command::new("tar");
    command.env("XZ_OPT", "-8").arg("-cJf").arg(archive).current_dir(cluster.directory());
    command.args(["--exclude=addresses.json", "--exclude=*.token", "secret", "node-0", "node-1", "node-2"]);
    assert!(run_command(&mut command).await.status.success());
}

pub async fn start_archive(archive: &Path, base_port: u16) -> (LocalCluster, impl Sized + use<>) {
    // The nodes start on new ports. Holding the old ones keeps their datagrams away from other programs.
    let mut old_sockets = Vec::new();
    for port in (base_port..).step_by(2).take(PEER_COUNT) {
        let bind_socket = || UdpSocket::bind((Ipv4Addr::LOCALHOST, port));
        wait_until(async || bind_socket().map(|socket| old_sockets.push(socket)).is_ok()).await;
    }
    let directory = tempfile::tempdir().unwrap();
    let mut command = Command::new("tar");
    assert!(run_command(command.arg("-xmJf").arg(archive).current_dir(&directory)).await.status.success());
    let options = LocalClusterOptions {
        directory: Some(directory.path().into()),
        should_create: false,
        // The marker of an earlier run of these identities would show that the archive is a restore.
        node_arguments: vec![format!("--runtime-dir={}", directory.path().display())],
        ..create_options(PEER_COUNT as u8)
    };
    let cluster = LocalCluster::start(options).await.unwrap();
    let release = archive.file_name().and_then(|name| name.to_str()?.get(.."0.0.0".len())).unwrap();
    assert_no_storage_was_discarded(&cluster, release);
    (cluster, (directory, old_sockets))
}

#[tokio::test]
async fn data_directories_of_each_release_are_read() {
    for release in RELEASES {
        let (cluster, _resources) =
            start_archive(&get_fixture_directory().join(format!("{release}.tar.xz")), BASE_PORT).await;
        let clients = connect_clients(&cluster).await;
        assert_owed_messages(&clients[1], clients[0].peer_id()).await;
        for phase in PHASES {
            assert_groups(&clients, release, phase).await;
        }
    }
}

#[tokio::test]
async fn every_conversion_of_a_backup_gives_the_same_cluster_id() {
    let mut cluster_ids = Vec::new();
    for _ in 0..2 {
        let (cluster, _resources) =
            start_archive(&get_fixture_directory().join(format!("{}.tar.xz", RELEASES[0])), BASE_PORT).await;
        let mut socket = crate::support::JsonSocket::connect(&cluster, 0).await;
        let session = socket.call_ok(serde_json::json!({"op": "session"})).await;
        cluster_ids.push(session["cluster_id"].as_str().unwrap().to_owned());
    }
    assert_eq!(cluster_ids[0], cluster_ids[1]);
}

/// The other replicas would hide that one node could not read its files.
fn assert_no_storage_was_discarded(cluster: &LocalCluster, release: &str) {
    let expected_versions: &[u8] = match release {
        "0.1.0" | "0.2.0" | "0.3.0" => &[4, 6],
        "0.4.0" => &[4],
        "0.5.0" => &[5],
        _ => panic!("release {release} has no expected manifest version"),
    };
    for index in 0..PEER_COUNT {
        let log = fs::read_to_string(cluster.get_log_file(index)).unwrap();
        assert!(!log.contains("damaged"), "{log}");
        // A manifest starts with its format version, by which the earlier release refuses the storage.
        // It is raised soon after the activation, which a cluster from before 0.4.0 makes by itself.
        let version = fs::read(cluster.get_data_directory(index).join("shards/manifest-0")).unwrap()[0];
        assert!(expected_versions.contains(&version), "the manifest of release {release} has version {version}");
    }
}

async fn assert_owed_messages(member: &Client, expected_sender: PeerId) {
    let mut expected = BTreeMap::from([(name_group(PHASES[0], "backlog"), 1..=BACKLOG_COUNT)]);
    for phase in PHASES {
        let first_sequences = [("acked", ACKED_SEQUENCE + 1), ("deleted", 1), ("left", 1)];
        expected.extend(first_sequences.map(|(purpose, first)| (name_group(phase, purpose), first..=MESSAGE_COUNT)));
    }
    let mut subscription = member.subscribe(SubscribeOptions::default()).await.unwrap();
    while !expected.values().all(RangeInclusive::is_empty) {
        match await_in_time(subscription.recv()).await.unwrap() {
            Event::Message { group, sequence, sender, payload, .. } => {
                assert_eq!(Some(sequence), expected.get_mut(&group).and_then(Iterator::next), "{group:?}");
                assert_eq!((sender, payload), (expected_sender, create_payload(&group, sequence).into()));
            }
            Event::Left { last_sequence, .. } => assert_eq!(last_sequence, MESSAGE_COUNT),
            event => assert!(matches!(event, Event::Joined { first_sequence: 1, .. }), "{event:?}"),
        }
    }
}

/// From 0.4.0 on, a data directory without its marker may be a restore, so the sequences skip.
#[track_caller]
pub fn assert_next_sequence(release: &str, sequence: Sequence, last_sequence: Sequence) {
    let expected = if release < "0.4.0" { Ordering::Equal } else { Ordering::Greater };
    assert_eq!(sequence.cmp(&(last_sequence + 1)), expected, "{sequence} follows {last_sequence} of release {release}");
}

async fn assert_groups([sender, member, admin]: &[Client; PEER_COUNT], release: &str, phase: &str) {
    let [acked, deleted, left] = ["acked", "deleted", "left"].map(|purpose| name_group(phase, purpose));
    let info = sender.describe_group(&acked).await.unwrap();
    assert_eq!((info.is_open, info.last_sequence, info.admins.len()), (true, MESSAGE_COUNT, 2));
    assert!(info.admins.contains(&admin.peer_id()));
    let members = sender.list_members(&acked, None, 10).await.unwrap().members;
    let cursors: Vec<_> = members.iter().map(|member| (member.peer_id, member.cursor)).collect();
    assert_eq!(cursors, [(member.peer_id(), ACKED_SEQUENCE)]);
    // The old idempotency keys return their sequences, also those of dropped messages, and the last key is new.
    send_range(sender, &acked, 1..=MESSAGE_COUNT).await;
    assert_next_sequence(release, sender.send_with_key(&acked, "new", "new").await.unwrap(), MESSAGE_COUNT);

    let info = sender.describe_group(&left).await.unwrap();
    assert_eq!((info.is_open, info.last_sequence, info.member_count), (false, MESSAGE_COUNT + 1, 0));
    assert_eq!(sender.describe_group(&deleted).await.unwrap_err().code, ErrorCode::GroupNotFound);
    assert_next_sequence(release, sender.create_group(&deleted, Vec::new(), false).await.unwrap(), MESSAGE_COUNT);
}
