"""A command that exits with 3 has changed nothing."""

from concurrent.futures import ThreadPoolExecutor

from harness import require, wait_until


def test_settings_with_one_invalid_value_change_none(start_cluster):
    node = start_cluster(3).nodes[0]
    settings = node.get_json("/v1/cluster/settings")
    changes = ["--segment-copies", "7", "--peer-expiry", "1h", "--retention"]
    exit_code, output = node.try_command("cluster", "settings", *changes, "0s")
    require(exit_code in (2, 3), f"the command exited with {exit_code}: {output}")
    assert node.get_json("/v1/cluster/settings") == settings
    node.run_command("cluster", "settings", *changes, "2h")
    expected = settings | {"segment_copy_count": 7, "peer_expiry_ms": 3_600_000, "retention_ms": 7_200_000}
    assert node.get_json("/v1/cluster/settings") == expected


def test_stop_of_the_node_does_not_refuse_a_created_namespace(start_cluster):
    """The home site is down, so the command waits 5 s for the shards to move."""
    cluster = start_cluster()
    storage_nodes = [cluster.add_node(site=site) for site in "aabbc"]
    node = cluster.add_member()
    cluster.wait_until_settled()
    storage_nodes[-1].stop_process()
    with ThreadPoolExecutor() as executor:
        command = executor.submit(node.try_command, "namespace", "create", "games-", "--site", "c")
        wait_until(lambda: "games-" in storage_nodes[0].run_command("namespace", "list"), "the creation")
        node.stop_process()
    exit_code, output = command.result()
    assert exit_code in (0, 4), output
