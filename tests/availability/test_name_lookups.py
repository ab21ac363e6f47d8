"""Silent name servers delay neither a node's admission nor its exit for long."""

import shutil
import time

from harness import Bridge, NameServer, poll_until, wait_until


def test_nodes_reach_their_seeds_while_first_name_server_is_silent(start_cluster):
    """One node is new. The other one restarts, and has `--advertise NAME`."""

    def restart_after_exit():
        if not restarted_node.is_running():
            restarted_node.start_process()
        return restarted_node.is_ready() and joining_node.is_ready()

    cluster = start_cluster(3, network=Bridge())
    records = {f"{node.name}.listcast.test": node.ip for node in cluster.nodes}
    first_server, _ = NameServer("192.0.2.253", records), NameServer("192.0.2.254", records)
    joining_node, restarted_node = (cluster.create_node(is_storage=False) for _ in range(2))
    for node in joining_node, restarted_node:
        node.machine.replace_file("/etc/resolv.conf", "nameserver 192.0.2.253\nnameserver 192.0.2.254\n")
        node.seeds = [f"{name}:7400" for name in records]
    records["own.listcast.test"] = restarted_node.ip
    restarted_node.arguments = ["--advertise", "own.listcast.test:7400"]
    restarted_node.start()

    first_server.is_silent = True
    joining_node.start_process()
    restarted_node.stop_process()
    assert poll_until(restart_after_exit, 60, 0.5)


def test_node_exits_after_sigterm_while_its_name_lookups_hang(start_cluster):
    """The node restarts its peer, which must resolve the seed again."""
    cluster = start_cluster(network=Bridge())
    server = NameServer("192.0.2.254", {"seed.listcast.test": cluster.add_node().ip})
    node = cluster.create_node()
    node.machine.replace_file("/etc/resolv.conf", "nameserver 192.0.2.254\noptions timeout:10 attempts:2\n")
    node.seeds = ["seed.listcast.test:7400"]
    node.start()
    wait_until((node.data_directory / "peers.txt").exists, "the saved addresses", 30)
    wait_until((node.data_directory / "shards").exists, "the storage of the shards")
    cluster.wait_until_settled()

    server.is_silent = True
    # The node can neither read nor rewrite its addresses.
    (node.data_directory / "peers.txt").unlink()
    (node.data_directory / "peers.txt").mkdir()
    shutil.rmtree(node.data_directory / "shards")
    wait_until(lambda: "restarting the peer" in node.log_file.read_text(), "the restart of the peer")
    start_time = time.monotonic()
    assert node.stop_process() == 0
    assert time.monotonic() - start_time <= 10
