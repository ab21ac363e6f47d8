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
