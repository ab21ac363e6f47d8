//! Membership events, cursors, acks and expiry, as a raw WebSocket subscriber sees them.

use crate::support::{HttpClient, JsonSocket, assert_refused, create_options, wait_until};
use listcast_local_cluster::{LocalCluster, LocalClusterOptions};
use serde_json::{Value, json};
use std::time::Duration;

/// The index of the member, which has no storage. Node 0 holds every shard and is the admin of every group.
const MEMBER: usize = 1;

struct Fixture {
    cluster: LocalCluster,
    admin: JsonSocket,
}

impl Fixture {
    /// Creates `group_count` groups of the member, named by their numbers, with `message_count` messages each.
    async fn start(group_count: usize, message_count: usize, retention: Option<Duration>) -> Self {
        let cluster = LocalCluster::start(LocalClusterOptions { retention, ..create_options(1) }).await.unwrap();
        cluster.add_node_with_arguments(&["--no-storage"]).await.unwrap();
        let members = [cluster.get_peer_id(MEMBER).await.unwrap()];
        let mut fixture = Self { admin: JsonSocket::connect(&cluster, 0).await, cluster };
        fixture.call_for_groups(0..group_count, json!({"op": "create", "members": members})).await;
        fixture.send_messages((0..group_count).cycle().take(group_count * message_count)).await;
        fixture
    }

    /// Keeps the member without storage. Otherwise it would become the second voter, and its next stop would end the quorum.
    async fn restart_member(&self) {
        self.cluster.kill_node(MEMBER).await.unwrap();
        self.cluster.spawn_node_with_arguments(MEMBER, &["--no-storage"]).unwrap();
        self.cluster.wait_until_ready(MEMBER).await.unwrap();
    }

    async fn call_for_groups(&mut self, numbers: impl IntoIterator<Item = usize>, mut request: Value) {
        for numbers in numbers.into_iter().collect::<Vec<_>>().chunks(1000) {
            for number in numbers {
                (request["id"], request["group"]) = (json!(number), json!(number.to_string()));
                self.admin.write_frame(&request).await;
            }
            for _ in numbers {
                assert_eq!(self.admin.read_frame().await["type"], "result");
            }
        }
    }

    async fn send_messages(&mut self, numbers: impl IntoIterator<Item = usize>) {
        self.call_for_groups(numbers, json!({"op": "send", "payload": ""})).await;
    }

    async fn subscribe(&self, cursors: Value) -> JsonSocket {
        let mut socket = JsonSocket::connect(&self.cluster, MEMBER).await;
        socket.call_ok(json!({"op": "subscribe", "cursors": cursors, "takeover": true})).await;
        socket
    }

    async fn get_counter(&self, index: usize, name: &str) -> u64 {
        HttpClient::new(&self.cluster, index).call_ok("GET /v1/status", "").await["counters"][name].as_u64().unwrap()
    }

    async fn get_cursor(&mut self, group: &str) -> Value {
        self.admin.call_ok(json!({"op": "members", "group": group})).await["members"][0]["cursor"].take()
    }
}

fn create_ack(message: &Value) -> Value {
    assert_eq!(message["type"], "message", "{message}");
    json!({"op": "ack", "group": message["group"], "sequence": message["sequence"]})
}

#[tokio::test]
async fn unread_events_of_memberships_without_messages_survive_a_restart_and_a_takeover() {
    const GROUP_COUNT: usize = 200;
    let mut fixture = Fixture::start(GROUP_COUNT + 1, 0, None).await;
    let mut unread = fixture.subscribe(json!({})).await;
    fixture.call_for_groups(1..=GROUP_COUNT, json!({"op": "delete"})).await;
    // Once this ack is replicated, the node has had its chance to report the events too.
    fixture.send_messages([0]).await;
    wait_until(async || fixture.get_counter(MEMBER, "member_delivery_count").await == 1).await;
    unread.write_frame(json!({"op": "ack", "group": "0", "sequence": 1})).await;
    wait_until(async || fixture.get_cursor("0").await == 1).await;
    for is_restarted in [false, true] {
        if is_restarted {
            fixture.restart_member().await;
        }
        let (mut subscriber, mut types) = (fixture.subscribe(json!({})).await, vec![Vec::new(); GROUP_COUNT]);
        for _ in 0..2 * GROUP_COUNT {
            let mut event = subscriber.read_frame().await;
            types[event["group"].as_str().unwrap().parse::<usize>().unwrap() - 1].push(event["type"].take());
        }
        assert!(types.iter().all(|types| *types == ["joined", "left"]));
    }
}

#[tokio::test]
async fn subscriber_that_hangs_while_an_ended_membership_is_dropped_counts_as_absent() {
    let mut fixture = Fixture::start(1, 1, Some(Duration::from_secs(1))).await;
    let _unread = fixture.subscribe(json!({})).await;
    fixture.call_for_groups([0], json!({"op": "delete"})).await;
    tokio::time::sleep(Duration::from_secs(14)).await;
    assert_eq!(fixture.subscribe(json!({})).await.read_frame().await["type"], "long_absence");
}

#[tokio::test]
async fn unacknowledged_message_of_a_live_member_expires_after_its_groups_retention_period() {
    let mut fixture = Fixture::start(1, 1, None).await;
    fixture.call_for_groups([0], json!({"op": "update", "retention_ms": 1000})).await;
    fixture.subscribe(json!({})).await.read_message().await;
    wait_until(async || fixture.get_counter(0, "shard_retained_messages").await == 0).await;
}

#[tokio::test]
async fn cursor_beyond_the_last_sequence_ends_the_subscription_with_an_error() {
    let mut fixture = Fixture::start(1, 3, None).await;
    let error = fixture.subscribe(json!({"0": 1000})).await.read_frame().await;
    assert_refused(&error, "invalid_request");
    assert_eq!(error["message"], r#"the cursor 1000 of group "0" is beyond its last sequence 3"#);
    fixture.send_messages([0]).await;
    assert_eq!(fixture.subscribe(json!({"0": 3})).await.read_frame().await["sequence"], 4);
}

#[tokio::test]
async fn ack_beyond_the_last_sequence_is_an_error_and_drops_no_later_message() {
    let mut fixture = Fixture::start(1, 3, None).await;
    let mut socket = JsonSocket::connect(&fixture.cluster, MEMBER).await;
    assert_refused(&socket.call(json!({"op": "ack", "group": "0", "sequence": 10})).await, "invalid_request");
    fixture.send_messages([0; 9]).await;
    fixture.restart_member().await;
    assert_eq!(fixture.subscribe(json!({})).await.read_message().await["sequence"], 1);
}

#[tokio::test]
async fn acks_are_saved_at_sigterm_and_their_repetition_costs_no_log_entry_per_group() {
    const GROUP_COUNT: usize = 500;
    let mut fixture = Fixture::start(GROUP_COUNT, 1, None).await;
    let (mut subscriber, mut acks) = (fixture.subscribe(json!({})).await, Vec::new());
    for _ in 0..GROUP_COUNT {
        acks.push(create_ack(&subscriber.read_message().await));
    }
    for is_repetition in [false, true] {
        let entry_count = fixture.get_counter(0, "shard_entry_count").await;
        // The node reads all acks at once, as it does the frame of a client library.
        fixture.cluster.pause_node(MEMBER).unwrap();
        for ack in &acks {
            subscriber.write_frame(ack).await;
        }
        fixture.cluster.resume_node(MEMBER).unwrap();
        assert!(fixture.cluster.terminate_node(MEMBER).await.unwrap().unwrap().success());
        let added_count = fixture.get_counter(0, "shard_entry_count").await - entry_count;
        assert!(added_count < 150, "{added_count} log entries; is_repetition: {is_repetition}");
        assert_eq!(fixture.get_cursor(acks[GROUP_COUNT - 1]["group"].as_str().unwrap()).await, 1);
        fixture.restart_member().await;
        subscriber = JsonSocket::connect(&fixture.cluster, MEMBER).await;
    }
}

#[tokio::test]
async fn acks_in_one_group_do_not_keep_the_messages_of_another() {
    let mut fixture = Fixture::start(2, 1, Some(Duration::from_secs(2))).await;
    let mut subscriber = fixture.subscribe(json!({})).await;
    wait_until(async || {
        fixture.send_messages([0]).await;
        let message = subscriber.read_message().await;
        if message["group"] == "0" {
            subscriber.write_frame(create_ack(&message)).await;
        }
        fixture.admin.call_ok(json!({"op": "show", "group": "1"})).await["retained_message_count"] == 0
    })
    .await;
}

#[tokio::test]
async fn live_message_does_not_wait_behind_the_backlog_of_another_group() {
    let mut fixture = Fixture::start(2, 0, None).await;
    fixture.send_messages([0; 30_000]).await;
    let mut subscriber = JsonSocket::connect(&fixture.cluster, MEMBER).await;
    subscriber.call_ok(json!({"op": "subscribe", "credit": 1000})).await;
    subscriber.read_message().await;
    // The member's own message has reached it when the send is answered.
    let mut sender = JsonSocket::connect(&fixture.cluster, MEMBER).await;
    sender.call_ok(json!({"op": "send", "group": "1", "payload": ""})).await;
    subscriber.write_frame(json!({"op": "credit", "credit": 1 << 30})).await;
    let mut earlier_count = 0;
    while subscriber.read_message().await["group"] == "0" {
        earlier_count += 1;
    }
    assert!(earlier_count < 100, "{earlier_count} messages came first");
}

#[tokio::test]
#[ignore = "takes three minutes"]
async fn member_of_200_000_groups_that_returns_in_time_and_acks_steadily_gets_no_gap() {
    const GROUP_COUNT: usize = 200_000;
    let retention = Duration::from_secs(48);
    let mut fixture = Fixture::start(GROUP_COUNT, 0, Some(retention)).await;
    fixture.cluster.kill_node(MEMBER).await.unwrap();
    let return_time = tokio::time::Instant::now() + retention * 7 / 8;
    fixture.send_messages(0..GROUP_COUNT).await;
    tokio::time::sleep_until(return_time).await;
    fixture.restart_member().await;
    let mut subscriber = fixture.subscribe(json!({})).await;
    let mut ticks = tokio::time::interval(retention * 2 / (GROUP_COUNT / 100) as u32);
    for _ in 0..GROUP_COUNT / 100 {
        ticks.tick().await;
        for _ in 0..100 {
            let ack = create_ack(&subscriber.read_message().await);
            subscriber.write_frame(ack).await;
        }
    }
}

#[tokio::test]
#[ignore = "takes minutes"]
async fn restarted_member_of_a_million_groups_resumes_from_its_cursors() {
    const GROUP_COUNT: usize = 1_000_000;
    let mut fixture = Fixture::start(GROUP_COUNT, 1, None).await;
    fixture.cluster.kill_node(MEMBER).await.unwrap();
    fixture.send_messages((0..GROUP_COUNT).step_by(1000)).await;
    fixture.restart_member().await;
    let (mut subscriber, start_time) = (JsonSocket::connect(&fixture.cluster, MEMBER).await, std::time::Instant::now());
    for first in (0..GROUP_COUNT).step_by(1000) {
        let cursors: Value = (first..first + 1000).map(|number| (number.to_string(), 1)).collect();
        subscriber.write_frame(json!({"op": "cursors", "cursors": cursors})).await;
    }
    subscriber.call_ok(json!({"op": "subscribe"})).await;
    println!("subscribed after {:?}", start_time.elapsed());
    for _ in 0..GROUP_COUNT / 1000 {
        assert_eq!(subscriber.read_message().await["sequence"], 2);
    }
    println!("caught up after {:?}", start_time.elapsed());
}
