//! The data directories of the releases since 0.2.0 that use the group features which 0.1.0 lacks.

use crate::{
    fixture::{
        assert_next_sequence, connect_clients, get_fixture_directory, read_counters, start_archive, write_archive,
    },
    support::{await_in_time, create_options, wait_until},
};
use futures_util::future::try_join_all;
use listcast_client::{
    Client, CreateOptions, ErrorCode, Event, GapReason, GroupName, GroupSettings, MessageInfo, PeerId, SendOptions,
    SubscribeOptions,
};
use listcast_local_cluster::{LocalCluster, LocalClusterOptions};
use std::{collections::BTreeMap, path::PathBuf, time::Duration};

const RELEASES: [&str; 4] = ["0.2.0", "0.3.0", "0.4.0", "0.5.0"];
const BASE_PORT: u16 = 17_420;
/// The first is written before a checkpoint, and the second only to the log.
const PHASES: [&str; 2] = ["checkpointed", "logged"];
/// Above the count from which a group archives its absent members.
const ABSENT_PEER_COUNT: u32 = 300;
const YEAR_MILLIS: u64 = 365 * 86_400_000;
const SETTINGS: GroupSettings = GroupSettings {
    retention_ms: Some(YEAR_MILLIS),
    max_bytes: Some(1 << 20),
    history_ms: YEAR_MILLIS,
    is_public: false,
};

fn get_archive_path(release: &str) -> PathBuf {
    get_fixture_directory().join(format!("{release}-features.tar.xz"))
}

fn name_groups(phase: &str) -> [GroupName; 6] {
    ["history", "compact", "purged", "recreated", "dormant", "removed"]
        .map(|purpose| format!("{phase}/{purpose}").parse().unwrap())
}

fn list_absent_peers() -> Vec<PeerId> {
    (1..=ABSENT_PEER_COUNT).map(|number| PeerId(u128::from(number).to_be_bytes())).collect()
}

async fn write_groups([sender, member, admin]: &[Client; 3], phase: &str) {
    let [history, compact, purged, recreated, dormant, removed] = name_groups(phase);
    let members = vec![member.peer_id()];
    let options = CreateOptions { settings: SETTINGS, ..CreateOptions::default() };
    sender.create_group_with_options(&history, members.clone(), options).await.unwrap();
    sender.send_with_key(&history, "first", "key").await.unwrap();
    sender.send(&history, "second").await.unwrap();
    member.ack_durably(&history, 2).await.unwrap();

    let options = CreateOptions { is_compact: true, ..CreateOptions::default() };
    sender.create_group_with_options(&compact, Vec::new(), options).await.unwrap();
    for (key, value) in [("replaced", "old"), ("removed", "old"), ("replaced", "new"), ("removed", "")] {
        let options = SendOptions { key: Some(key.into()), ..SendOptions::default() };
        sender.send_with_options(&compact, value, options).await.unwrap();
    }

    for group in [&purged, &recreated] {
        sender.create_group(group, members.clone(), false).await.unwrap();
        sender.send(group, "old").await.unwrap();
    }
    sender.purge_group(&purged).await.unwrap();
    sender.delete_group(&recreated).await.unwrap();
    admin.create_group(&recreated, Vec::new(), false).await.unwrap();

    let settings = GroupSettings { retention_ms: Some(100), ..GroupSettings::default() };
    let options = CreateOptions { settings, ..CreateOptions::default() };
    sender.create_group_with_options(&dormant, list_absent_peers(), options).await.unwrap();
    sender.send(&dormant, "expired").await.unwrap();
    sender.create_group(&removed, list_absent_peers(), false).await.unwrap();
    sender.send(&removed, "owed").await.unwrap();
    try_join_all(list_absent_peers().into_iter().map(|peer| sender.leave(&removed, Some(peer)))).await.unwrap();
}

async fn wait_until_archived(cluster: &LocalCluster, group_count: u64) {
    let min_count = group_count * u64::from(ABSENT_PEER_COUNT) - 256 * group_count / 2;
    let is_archived =
        async || read_counters(cluster, "shard_archived_recipients").await.iter().all(|&n| n >= min_count);
    wait_until(is_archived).await;
}

#[tokio::test]
#[ignore = "writes the fixture of the last release with its executable in LISTCAST_BINARY"]
async fn write_feature_fixture() {
    let executable = std::env::var_os("LISTCAST_BINARY").unwrap().into();
    let options = LocalClusterOptions { executable, base_port: Some(BASE_PORT), ..create_options(3) };
    let cluster = LocalCluster::start(options).await.unwrap();
    let clients = connect_clients(&cluster).await;
    write_groups(&clients, PHASES[0]).await;
    wait_until_archived(&cluster, 2).await;
    let filler = "filler".parse().unwrap();
    clients[0].create_group(&filler, Vec::new(), false).await.unwrap();
    while read_counters(&cluster, "storage_checkpoint_count").await.iter().any(|&count| count < 2) {
        clients[0].send(&filler, vec![0; 4096]).await.unwrap();
    }
    write_groups(&clients, PHASES[1]).await;
    wait_until_archived(&cluster, 4).await;
    write_archive(&cluster, &get_archive_path(RELEASES.last().unwrap())).await;
}

fn list_contents(messages: &[MessageInfo]) -> Vec<(u64, Option<&str>, &[u8])> {
    messages.iter().map(|message| (message.sequence, message.key.as_deref(), &message.payload[..])).collect()
}

async fn assert_groups([sender, _, admin]: &[Client; 3], release: &str, phase: &str) {
    let [history, compact, _, recreated, dormant, removed] = name_groups(phase);
    let info = sender.describe_group(&history).await.unwrap();
    assert_eq!((info.retention_ms, info.max_bytes, info.history_ms), (YEAR_MILLIS, SETTINGS.max_bytes, YEAR_MILLIS));
    let page = sender.read_messages(&history, 0, 10).await.unwrap();
    assert_eq!(list_contents(&page.messages), [(1, None, &b"first"[..]), (2, None, b"second")]);
    assert_eq!(sender.send_with_key(&history, "first", "key").await, Ok(1));
    assert_eq!(sender.send_with_key(&history, "other", "key").await.unwrap_err().code, ErrorCode::IdempotencyConflict);

    let state = sender.read_state(&compact, None, 10).await.unwrap();
    assert_eq!((list_contents(&state.entries), state.last_sequence), (vec![(3, Some("replaced"), &b"new"[..])], 4));

    assert_eq!(admin.read_messages(&recreated, 0, 10).await.unwrap().messages, []);
    assert_next_sequence(release, admin.send(&recreated, "new").await.unwrap(), 1);

    let members = sender.list_members(&dormant, None, 1000).await.unwrap().members;
    assert_eq!(members.iter().map(|member| member.peer_id).collect::<Vec<_>>(), list_absent_peers());
    assert_eq!(sender.describe_group(&removed).await.unwrap().member_count, 0);
    assert_eq!(
        list_contents(&sender.read_messages(&removed, 0, 10).await.unwrap().messages),
        [(1, None, &b"owed"[..])]
    );
    let receipts = sender.get_receipts(&history, 2, None, 10, Duration::ZERO).await.unwrap();
    assert_eq!((receipts.owed_count, receipts.acknowledged_count), (1, 1));
}

#[tokio::test]
async fn group_features_of_each_release_are_read() {
    for release in RELEASES {
        assert_archive(release).await;
    }
}

async fn assert_archive(release: &str) {
    let (cluster, _resources) = start_archive(&get_archive_path(release), BASE_PORT).await;
    let clients = connect_clients(&cluster).await;
    for phase in PHASES {
        assert_groups(&clients, release, phase).await;
    }
    let mut expected = BTreeMap::new();
    for [_, _, purged, recreated, ..] in PHASES.map(name_groups) {
        expected.extend([(purged, Err(GapReason::Purged)), (recreated, Ok("old".into()))]);
    }
    let mut subscription = clients[1].subscribe(SubscribeOptions::default()).await.unwrap();
    while !expected.is_empty() {
        match await_in_time(subscription.recv()).await.unwrap() {
            Event::Message { group, sequence: 1, payload, .. } => {
                assert_eq!(expected.remove(&group), Some(Ok(payload)))
            }
            Event::Gap { group, reason, .. } => assert_eq!(expected.remove(&group), Some(Err(reason))),
            event => assert!(matches!(event, Event::Joined { .. } | Event::Left { .. }), "{event:?}"),
        }
    }
}
