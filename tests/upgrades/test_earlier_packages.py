"""A package whose reconnect the node cannot order gets an error, instead of displacing its successor."""

import contextlib
import functools
import subprocess
import sys

from harness import REPOSITORY, TIMEOUT, Driver, Proxy, get_result

RELEASE_0_4_COMMIT = "e8586bd"


def connect_earlier_client(source_directory, node, proxy):
    environment = {"PYTHONPATH": str(source_directory / "sdk/python/src")}
    start_process = functools.partial(node.cluster.start_process, environment=environment)
    driver = Driver([sys.executable, source_directory / "sdk/python/tools/driver.py"], start_process)
    get_result(driver.start_connect(address=proxy.address, token=node.read_token()))
    return driver


def test_successor_resumes_and_replaced_subscriber_of_earlier_package_does_not(start_cluster, tmp_path):
    archive = subprocess.check_output(["git", "archive", RELEASE_0_4_COMMIT, "sdk/python"], cwd=REPOSITORY)
    subprocess.run(["tar", "-x", "-C", tmp_path], input=archive, check=True)
    cluster = start_cluster(3, 1)
    (node,) = cluster.member_nodes
    node.create_group("room", [node])
    with contextlib.closing(Proxy(node)) as first_proxy, contextlib.closing(Proxy(node)) as successor_proxy:
        first = connect_earlier_client(tmp_path, node, first_proxy)
        first.call("subscribe")
        first.call("receive", count=1)
        first_proxy.is_accepting = False
        first_proxy.disconnect()
        successor = Driver([sys.executable, REPOSITORY / "sdk/python/tools/driver.py"], cluster.start_process)
        get_result(successor.start_connect(address=successor_proxy.address, token=node.read_token()))
        successor.call("subscribe", takeover=True)
        successor.call("receive", count=1)

        # After the restart, the replaced subscriber reconnects first.
        successor_proxy.is_accepting = False
        cluster.restart_nodes([node])
        first_proxy.is_accepting = True
        sequence = node.save_message("room")
        answer = first.start_call("receive", count=1).result(TIMEOUT)
        assert answer.get("error", {}).get("code") == "invalid_request" and "resume" in str(answer), answer
        assert node.get_metric("stream_subscribers") == 0

        successor_proxy.is_accepting = True
        (message,) = successor.call("receive_messages", count=1)
        assert (message["group"], message["sequence"]) == ("room", sequence)
