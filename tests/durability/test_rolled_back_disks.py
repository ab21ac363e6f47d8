"""One disk goes back to an early image. No group or saved message may be lost."""

import random
import threading
import time

from harness import (
    build_shim,
    drop_packets,
    get_messages,
    heal_network,
    poll_until,
    require,
    set_disk_fault,
)


def list_lost_groups(node, groups):
    return [group for group in groups if node.send_http("GET", f"/v1/groups/{group}")[0] == 404]


def send_background_load(node, groups):
    """Keeps every shard busy until `node` ends, through groups that the test does not read."""
    while node.is_running():
        for group in random.sample(groups, 2):
            node.send_message(group, "hi")
        time.sleep(0.02)


def test_founder_image_from_before_second_node_erases_no_shard(start_cluster):
    """One disk of five is rolled back six times, under load."""
    cluster = start_cluster()
    founder = cluster.add_node()
    time.sleep(2)
    founder.save_image()
    cluster.add_nodes(4, 2)
    (sender, member), groups = cluster.member_nodes, [f"group-{index}" for index in range(64)]
    for group in groups:
        sender.create_group(group, [member])
    saved = sender.save_messages(groups, 5)
    for node in cluster.storage_nodes[1:]:
        load_groups = [f"load-{node.index}-{index}" for index in range(32)]
        for group in load_groups:
            node.create_group(group, [])
        threading.Thread(target=send_background_load, args=(node, load_groups), daemon=True).start()
    time.sleep(1)
    for _ in range(6):
        founder.kill_process()
        founder.restore_image()
        founder.start_process(seeds=[founder.address])
        time.sleep(3)
        poll_until(lambda: cluster.get_status().get("under_replicated_shard_count") == 0, 60)
        time.sleep(5)
        assert list_lost_groups(sender, groups) == []
    member.assert_delivery(saved, 30)
    assert list_lost_groups(sender, groups) == []


def test_founder_image_from_second_admission_erases_no_shard(start_cluster):
    """The image starts without a network. The second node's disk is slow, so its admission lasts for the copy."""
    cluster = start_cluster(environment=build_shim(), is_in_memory=True)
    first, second, groups = cluster.add_node(), cluster.create_node(), [f"group-{index}" for index in range(32)]
    set_disk_fault(second, "slow-write")
    second.start_process()
    require(poll_until(lambda: first.get_field("live_peer_count", "/v1/cluster") == 2, 60, 0.005), "no admission")
    time.sleep(0.08)
    first.save_image()
    set_disk_fault(second, "slow-write", False)
    cluster.add_nodes(1, 1)
    (member,) = cluster.member_nodes
    for group in groups:
        member.create_group(group, [member])
    saved = member.save_messages(groups, 3)
    cluster.kill_nodes(cluster.nodes)
    first.restore_image()
    drop_packets("meta l4proto udp")
    first.start_process()
    time.sleep(5)
    heal_network()
    for node in cluster.nodes[1:]:
        node.start_process()
    member.wait_until_ready()
    cluster.wait_until_settled()
    assert get_messages(member.receive_events(lambda events: get_messages(events) == saved, 20)) == saved
