"""`cluster recover --accept-data-loss` right after a restart."""

import time

from harness import require, wait_until


def test_recovery_right_after_a_restart_succeeds(start_cluster):
    """All nodes crash, and two never return. The command follows the others' start after 1 s."""
    cluster = start_cluster(7, init_arguments=["--replicas=3", "--write-quorum=2", "--shards=48"])
    time.sleep(3)
    cluster.kill_nodes(cluster.nodes)
    nodes = cluster.nodes[2:]
    for node in nodes:
        node.start_process()
    time.sleep(1)
    exit_code, output = nodes[0].try_command("cluster", "recover", "--accept-data-loss")
    require(exit_code != 3, "no shard needs a recovery")
    assert exit_code == 0, output.splitlines()[-1]


def test_recovery_that_needs_no_loss_succeeds_although_one_is_accepted(start_cluster):
    """Two of three hosts return. Only the repeated command, which changes nothing, is refused."""
    cluster = start_cluster(3)
    cluster.kill_nodes(cluster.nodes)
    for node in cluster.nodes[:2]:
        node.start_process()
    wait_until(lambda: node.get_field("outage", "/v1/cluster"), "the outage")
    assert [node.try_command("cluster", "recover", "--accept-data-loss")[0] for _ in range(2)] == [0, 3]


def test_accepted_loss_is_announced_if_old_disks_need_only_trust(start_cluster):
    """Two of three images start without a successor secret. They lack the join of a member that is stopped."""
    cluster = start_cluster(3, 1)
    (member,), nodes = cluster.member_nodes, cluster.storage_nodes
    nodes[0].create_group("room", [], open=True)
    cluster.wait_until_settled()
    for node in nodes:
        node.pause_process()
    for node in nodes:
        node.copy_data_directory()
    for node in nodes:
        node.resume_process()
    member.call_route("PUT", "/v1/groups/room/members/self")
    member.kill_process()
    cluster.kill_nodes(nodes)
    for node in nodes[:2]:
        node.restore_image()
        node.start_process()
    wait_until(lambda: nodes[0].get_field("outage", "/v1/cluster"), "the outage")

    exit_code, output = nodes[0].try_command("cluster", "recover", "--accept-data-loss")
    assert exit_code == 0, output
    require(nodes[0].get_field("member_count", "/v1/groups/room") == 0, "the join is not undone")
    # The stored directory may be later than the images, which the controllers would notice.
    for name in ("directory.log", "directory.position"):
        (member.data_directory / name).unlink()
    member.start()
    assert {"type": "long_absence"} in member.receive_events(lambda events: {"type": "long_absence"} in events, 10)
