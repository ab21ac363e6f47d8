"""Each test shows what an upgrade step of CHANGELOG.md is for, because the earlier release did not store a fact."""

import time

import pytest

from harness import RELEASE_EXECUTABLE, Stream, generate_peer_id, get_messages, poll_until


def test_key_of_first_release_matches_any_payload_and_emptied_group_needs_operator(start_cluster, find_release):
    """Release 0.1.0 stored neither the payload's digest with an idempotency key, nor that a group was deleted."""
    cluster = start_cluster(2, executable=find_release("0.1.0"))
    admin, member = cluster.nodes
    for group in ("keyed", "emptied"):
        admin.create_group(group, [member])
        admin.save_message(group, "first", "key")
    Stream(member).require_result("ack", group="keyed", sequence=1)
    admin.call_route("DELETE", f"/v1/groups/emptied/members/{member.peer_id}")
    cluster.upgrade_nodes()
    assert admin.save_message("keyed", "second", "key") == 1
    assert admin.get_json("/v1/groups/keyed")["last_sequence"] == 1
    assert admin.get_json("/v1/groups/emptied/messages")["messages"] == []
    admin.call_route("POST", "/v1/groups/emptied/purge")
    assert ("emptied", 1) in get_messages(member.receive_through({("emptied", 1): b"first"}))
    admin.call_route("POST", "/v1/groups/emptied/purge", role="operator")
    assert admin.get_json("/v1/groups/emptied")["retained_message_count"] == 0


def test_retry_from_before_upgrade_is_unknown_and_not_saved_again(start_cluster, find_release):
    """The group has no member, retained message or history from the time of the send."""
    cluster = start_cluster(2, executable=find_release("0.2.0"))
    admin, member = cluster.nodes
    admin.create_group("room", [])
    admin.save_message("room", "first", "key")
    admin.call_route("PUT", f"/v1/groups/room/members/{member.peer_id}")
    cluster.upgrade_nodes()
    _, answer = admin.send_message("room", "first", "key")
    assert (answer["code"], answer["outcome"]) == ("idempotency_conflict", "unknown")
    assert admin.get_json("/v1/groups/room")["last_sequence"] == 1


def force_checkpoint(node):
    """Without one, the new release would compute the missing state from the log."""

    def count_checkpoints():
        return node.get_json("/v1/status")["counters"]["storage_checkpoint_count"]

    node.create_group("filler", [])
    initial_count = count_checkpoints()
    while count_checkpoints() < initial_count + 2:
        node.save_messages(["filler"], 200, 4000)


def test_key_of_group_deleted_under_second_release_lasts_for_cluster_period(start_cluster, find_release):
    """The upgrade does recover the other keys' sizes, and what archived members are owed."""
    cluster = start_cluster(2, 1, executable=find_release("0.2.0"))
    admin, _, member = cluster.nodes
    member.stop_process()
    admin.create_group("deleted", [], retention_ms=3_600_000)
    admin.save_message("deleted", "first", "key")
    admin.call_route("DELETE", "/v1/groups/deleted")
    admin.create_group("room", [member])
    admin.save_messages(["room"], 20, 4000)
    peer_ids = [generate_peer_id() for _ in range(300)]
    for peer_id in peer_ids:
        admin.call_route("PUT", f"/v1/groups/room/members/{peer_id}")
    admin.save_message("room", "small", "key")
    for peer_id in [member.peer_id, *peer_ids]:
        admin.call_route("DELETE", f"/v1/groups/room/members/{peer_id}")
    time.sleep(3)
    force_checkpoint(admin)
    cluster.upgrade_nodes()
    Stream(member).require_result("ack", group="room", sequence=21)
    poll_until(lambda: admin.get_json("/v1/groups/room")["retained_bytes"] < 4000, 3)
    (group,) = [group for group in admin.get_json("/v1/groups", role="operator")["groups"] if "room" in group.values()]
    assert group["retained_bytes"] < 4000
    assert group["idempotency_key_bytes"] == 40
    assert admin.save_message("deleted", "first", "key") == 1
    admin.run_command("cluster", "settings", "--retention", "2s")
    assert poll_until(lambda: admin.send_message("deleted", "first", "key")[0] == 404, 10, 0.5)


@pytest.mark.parametrize("is_decommissioned", [True, False], ids=["decommissioned", "recovered"])
def test_cluster_with_drained_peers_serves_after_decommission_or_recovery(
    start_cluster, find_release, is_decommissioned
):
    """Release 0.2.0 keeps drained peers as controllers. Two of five nodes are drained."""

    def is_serving():
        return poll_until(lambda: sender.send_message("room", "probe", timeout_ms=1000)[0] == 200, 20)

    cluster = start_cluster(5, executable=find_release("0.2.0"))
    drained_nodes, nodes, sender = cluster.nodes[:2], cluster.nodes[2:], cluster.nodes[-1]
    sender.create_group("room", [sender])
    for node in drained_nodes:
        node.run_command("peer", "drain")
    time.sleep(3)
    if is_decommissioned:
        for node in drained_nodes:
            sender.run_command("peer", "decommission", node.peer_id)
        time.sleep(3)
    cluster.stop_nodes(nodes)
    cluster.set_executable(RELEASE_EXECUTABLE)
    for node in nodes:
        node.start_process()
    time.sleep(1)
    if not is_decommissioned:
        assert not is_serving()
        assert cluster.get_status()["outage"]
        sender.run_command("cluster", "recover", timeout_s=15)
    assert is_serving()


def test_repeated_init_accepts_segment_copies_of_fourth_release(start_cluster, find_release):
    """Release 0.4.0 has accepted a value below the write quorum, and must still do so after going back."""
    option, previous = "--segment-copies=2", find_release("0.4.0")
    cluster = start_cluster(3, executable=previous, init_arguments=[option], storage_arguments=[option])
    founder = cluster.nodes[0]
    for executable in (RELEASE_EXECUTABLE, previous):
        founder.stop_process()
        founder.executable = executable
        exit_code, output = founder.try_command("init", "--secret-file", founder.secret_file, option)
        assert exit_code == 0, output
        founder.start()
        cluster.wait_until_settled()
