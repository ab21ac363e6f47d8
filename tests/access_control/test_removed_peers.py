"""A revoked or decommissioned peer does not return to its groups."""

import contextlib
import time

from harness import Stream, generate_peer_id, get_messages, heal_network, partition_nodes, wait_until


def test_forced_recovery_of_shard_returns_no_removed_peer(start_cluster):
    """A replica crashes, and two peers are then removed. The shard is recovered from the crashed replica."""

    def list_replicas():
        return [node for node in cluster.storage_nodes if node.is_running() and node.get_metric("shard_replicas") == 1]

    cluster = start_cluster(7, 3, init_arguments=["--replicas", "2", "--shards", "1"])
    admin, revoked, decommissioned = cluster.member_nodes
    admin.create_group("room", cluster.member_nodes, admins=[node.peer_id for node in cluster.member_nodes])
    crashed_node = list_replicas()[0]
    crashed_node.kill_process()
    time.sleep(5)
    cluster.wait_until_settled()
    admin.run_command("peer", "revoke", revoked.peer_id)
    admin.run_command("peer", "decommission", decommissioned.peer_id)
    wait_until(lambda: admin.get_field("member_count", "/v1/groups/room") == 1, "the removal of both peers", 20)
    time.sleep(5)
    cluster.kill_nodes(list_replicas())
    crashed_node.start()
    time.sleep(13)
    admin.run_command("shard", "recover", "1", "--accept-data-loss")
    time.sleep(10)
    admin.save_messages(["room"], 3)
    revoked.start_process()
    decommissioned.start()
    revoked.process.wait(30)
    assert get_messages(decommissioned.receive_events(lambda _: False, 3)) == {}
    group = admin.get_json("/v1/groups/room")
    assert (group["member_count"], group["admins"]) == (1, [admin.peer_id])
    assert decommissioned.send_http("DELETE", "/v1/groups/room")[0] == 403


def test_decommission_is_answered_once_the_shards_have_removed_the_peer(start_cluster):
    """So no join through another node can overtake it. A loaded machine may exceed the wait of 2 s."""
    admin, other_node, _ = start_cluster(3, init_arguments=["--replicas=3", "--shards=8"]).nodes
    admin.create_group("room", [])
    with contextlib.closing(Stream(other_node, role="operator")) as stream:
        for peer_id in [generate_peer_id() for _ in range(10)]:
            stream.require_result("join", group="room", peer=peer_id)
            start_time = time.monotonic()
            admin.call_route("POST", f"/v1/peers/{peer_id}/decommission", role="operator")
            is_late = time.monotonic() - start_time >= 2
            assert is_late or peer_id not in str(stream.require_result("members", group="room"))


def test_join_that_directly_follows_a_decommission_is_kept(start_cluster):
    """The controllers' leader has the answer before the primaries have the decommission."""
    admin = start_cluster(3, init_arguments=["--replicas=3", "--shards=8"]).find_leader()
    groups, peer_ids = [f"room-{index}" for index in range(16)], [generate_peer_id() for _ in range(60)]
    stream, joins = Stream(admin), set()
    for group in groups:
        admin.create_group(group, [])
    for peer_id in peer_ids:
        admin.call_route("POST", f"/v1/peers/{peer_id}/decommission", role="operator")
        answers = stream.run_batch({"op": "join", "id": group, "group": group, "peer": peer_id} for group in groups)
        joins |= {(answer["id"], peer_id) for answer in answers if answer["type"] == "result"}
    time.sleep(2)
    assert joins and joins <= {(group, peer_id) for group in groups for peer_id in admin.get_cursors(group)}


def test_decommission_does_not_succeed_while_a_primary_that_is_cut_off_could_undo_a_later_join(start_cluster):
    cluster, peer_id = start_cluster(5, 1, init_arguments=["--replicas=2", "--shards=1"]), generate_peer_id()
    wait_until(cluster.is_complete, "five controllers", 60)
    (member,) = cluster.member_nodes
    replicas = [node for node in cluster.storage_nodes if node.get_metric("shard_replicas") == 1]
    admin, *other_nodes = [node for node in cluster.storage_nodes if node not in replicas]
    member.create_group("room", [])
    partition_nodes([*replicas, member], [admin, *other_nodes])
    wait_until(lambda: admin.get_field("unavailable_shard_count", "/v1/cluster") == 1, "the missing primary", 60)
    exit_code, output = admin.try_command("peer", "decommission", peer_id, "--timeout=30s")
    with contextlib.closing(Stream(member, role="operator")) as stream:
        stream.require_result("join", group="room", peer=peer_id)
        assert exit_code == 4 and "the controllers have decommissioned" in output, output

        heal_network()
        wait_until(lambda: admin.try_command("peer", "decommission", peer_id)[0] == 0, "the decommission", 60)
        stream.require_result("join", group="room", peer=peer_id)
    time.sleep(2)
    assert peer_id in admin.get_cursors("room")
