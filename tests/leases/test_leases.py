"""A lease or the cluster's peer expiry ends the memberships of a peer that stays down, and never ends them early."""

import json
import signal
import time

import pytest

from harness import Subscription, poll_until, wait_until

LEASE_S = 4
MAX_DELAY_S = 15


def start_presence(start_cluster, pod_arguments, storage_count=3, lease_count=1):
    """Returns a cluster, an observer, and pods that each lease a key in the group "presence" and are in "room"."""
    cluster = start_cluster(storage_count, 1)
    observer, pods = cluster.nodes[-1], [cluster.add_member(arguments=pod_arguments) for _ in range(lease_count)]
    observer.create_group("presence", [observer, *pods], compact=True)
    observer.create_group("room", pods, open=True)
    for pod in pods:
        pod.run_command("send", "presence", "online", "--key", pod.name, "--leased")
    return cluster, observer, pods


def list_present_keys(observer):
    return [entry["key"] for entry in observer.get_json("/v1/groups/presence/state")["entries"]]


def is_member(observer, pod):
    status, page = observer.send_http("GET", "/v1/groups/room/members")
    return status != 200 or any(member["peer_id"] == pod.peer_id for member in page["members"])


@pytest.mark.parametrize("signal_number", [signal.SIGKILL, signal.SIGTERM, signal.SIGSTOP])
def test_expired_peer_leaves_its_groups_and_can_join_again(start_cluster, signal_number):
    cluster, observer, [pod] = start_presence(start_cluster, ["--lease", f"{LEASE_S}s"])
    subscription = Subscription(observer)
    stop_time = time.monotonic()
    pod.process.send_signal(signal_number)
    observer.save_messages(["room"], 100)
    assert poll_until(lambda: not is_member(observer, pod) and not list_present_keys(observer), LEASE_S + MAX_DELAY_S)
    assert LEASE_S < time.monotonic() - stop_time < LEASE_S + MAX_DELAY_S
    assert observer.get_json("/v1/groups/room")["retained_message_count"] == 0

    def list_removals():
        return [
            (event["key"], event["sender"]) for event in subscription.list_events("message") if not event["payload"]
        ]

    assert poll_until(list_removals, 5) and list_removals() == [(pod.name, pod.peer_id)]

    if signal_number == signal.SIGSTOP:
        pod.resume_process()
    else:
        pod.start_process()
    assert poll_until(lambda: pod.is_ready() and pod.send_http("PUT", "/v1/groups/room/members/self")[0] == 200, 30)
    sequence = observer.save_message("room")
    events = pod.receive_through({("room", sequence): b"payload"})
    assert "long_absence" in [event["type"] for event in events]
    assert [event["sequence"] for event in events if event["type"] == "message"] == [sequence]
    assert pod.is_running() and cluster.get_status()["absent_peer_count"] == 0


@pytest.mark.parametrize("outage", ["restart", "pause"])
def test_lease_outlasts_an_outage_of_the_controllers(start_cluster, outage):
    cluster, observer, [pod] = start_presence(start_cluster, ["--lease", "6s"])
    pod.stop_process()
    time.sleep(3)
    if outage == "restart":
        cluster.kill_nodes(cluster.storage_nodes)
        time.sleep(12)
        cluster.start_nodes(cluster.storage_nodes)
    else:
        for node in cluster.storage_nodes:
            node.pause_process()
        time.sleep(12)
        for node in cluster.storage_nodes:
            node.resume_process()
    time.sleep(4)
    pod.start()
    time.sleep(10)
    assert is_member(observer, pod) and list_present_keys(observer) == [pod.name]


def test_absent_peers_are_listed_with_their_backlog_until_the_peer_expiry_is_set(start_cluster):
    cluster, observer, pods = start_presence(start_cluster, [], lease_count=2)
    cluster.kill_nodes(pods)
    observer.save_messages(["room"], 100, 1000)
    assert poll_until(lambda: 100_000 <= cluster.get_status()["absent_retained_bytes"] < 120_000, 30)
    assert "absent peers      2 (" in observer.run_command("status")
    rows = [json.loads(line) for line in observer.run_command("peer", "list", "--absent", "--json").splitlines()]
    assert {row["peer_id"]: row["host"] for row in rows} == {pod.peer_id: pod.host for pod in pods}

    assert "peer expiry        2s" in observer.run_command("cluster", "settings", "--peer-expiry", "2s")
    assert poll_until(lambda: not any(is_member(observer, pod) for pod in pods), 2 + MAX_DELAY_S)
    assert poll_until(lambda: cluster.get_status()["absent_retained_bytes"] == 0, 15)
    assert list_present_keys(observer) == [] and cluster.get_status()["absent_peer_count"] == 0

    # A failure never lowers the replica target.
    cluster.storage_nodes[0].kill_process()
    time.sleep(12)
    assert (cluster.get_status()["absent_peer_count"], cluster.get_status()["replica_target"]) == (1, 3)
    assert "peer expiry        off" in observer.run_command("cluster", "settings", "--peer-expiry", "off")


def test_storage_node_refuses_a_lease(start_cluster):
    node = start_cluster().create_node(arguments=["--lease", "30s"])
    node.start_process()
    assert node.process.wait(30) != 0 and "--no-storage" in node.log_file.read_text()


def test_expired_peer_returns_despite_unavailable_shard(start_cluster):
    cluster = start_cluster(5, 1, init_arguments=["--replicas", "1", "--shards", "8"])
    (observer,) = cluster.member_nodes
    pod = cluster.add_member(arguments=["--lease", "2s"])
    groups = [f"room-{index}" for index in range(32)]
    for group in groups:
        observer.create_group(group, [], open=True)
    leader = cluster.find_leader()
    failed_node = next(
        node for node in cluster.storage_nodes if node is not leader and node.get_json("/v1/status")["primary_shards"]
    )
    failed_node.kill_process()
    wait_until(lambda: cluster.get_status().get("unavailable_shard_count"), "an unavailable shard")
    pod.stop_process()
    time.sleep(10)
    healthy_group = next(group for group in groups if observer.send_message(group, "probe", timeout_ms=2000)[0] == 200)

    pod.start_process()
    join_path = f"/v1/groups/{healthy_group}/members/self?timeout_ms=1000"
    has_joined = poll_until(lambda: pod.send_http("PUT", join_path)[0] == 200, 10, 0.5)
    assert has_joined, pod.get_field("not_ready_reason")
