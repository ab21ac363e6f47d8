"""`cluster recover` exits with 3 only if it has changed nothing."""

from harness import require, wait_until


def test_recovery_of_the_controllers_alone_is_partial(start_cluster):
    """Three of five hosts return. That suffices for the controllers, but not for the shards of the first hosts."""
    cluster = start_cluster(5, init_arguments=["--replicas=3", "--write-quorum=2", "--shards=32"])
    node = cluster.nodes[-1]
    cluster.kill_nodes(cluster.nodes)
    for survivor in cluster.nodes[2:]:
        survivor.start_process()
    wait_until(lambda: node.get_field("outage", "/v1/cluster"), "the outage")
    for expected_exit_code in (4, 3):
        exit_code, output = node.try_command("cluster", "recover")
        require(not node.get_field("outage", "/v1/cluster"), f"the controllers have not recovered: {output}")
        assert exit_code == expected_exit_code and "--accept-data-loss" in output, output
