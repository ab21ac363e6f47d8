"""A replaced subscriber cannot displace its successor, also before its package is upgraded."""

import contextlib
import functools
import subprocess
import sys

import pytest

from harness import REPOSITORY, TIMEOUT, Driver, Proxy, get_result, wait_until

RELEASE_0_4_COMMIT = "e8586bd"


def connect_earlier_client(source_directory, node, proxy):
    environment = {"PYTHONPATH": str(source_directory / "sdk/python/src")}
    start_process = functools.partial(node.cluster.start_process, environment=environment)
    driver = Driver([sys.executable, source_directory / "sdk/python/tools/driver.py"], start_process)
    get_result(driver.start_connect(address=proxy.address, token=node.read_token()))
    return driver


@pytest.mark.known_issue(1709)
def test_successor_outlasts_restart_of_its_node(start_cluster, tmp_path):
    archive = subprocess.check_output(["git", "archive", RELEASE_0_4_COMMIT, "sdk/python"], cwd=REPOSITORY)
    subprocess.run(["tar", "-x", "-C", tmp_path], input=archive, check=True)
    cluster = start_cluster(3, 1)
    (node,) = cluster.member_nodes
    node.create_group("room", [node])
    with contextlib.closing(Proxy(node)) as first_proxy, contextlib.closing(Proxy(node)) as successor_proxy:
        first = connect_earlier_client(tmp_path, node, first_proxy)
        first.call("subscribe")
        first_proxy.is_accepting = False
        first_proxy.disconnect()
        successor = connect_earlier_client(tmp_path, node, successor_proxy)
        successor.call("subscribe", takeover=True)
        successor.call("receive", count=1)

        # After the restart, the replaced subscriber reconnects first.
        successor_proxy.is_accepting = False
        cluster.restart_nodes([node])
        first_proxy.is_accepting = True
        wait_until(lambda: node.get_metric("stream_subscribers") == 1, "the first subscriber's return")
        successor_proxy.is_accepting = True
        node.save_message("room")
        answer = successor.start_call("receive", count=1).result(TIMEOUT)
    assert "result" in answer, f"the replaced subscriber has displaced its successor: {answer}"
