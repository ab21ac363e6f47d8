"""`cluster recover --accept-data-loss` gives up the peers that were down before it started."""

import time

from harness import require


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
