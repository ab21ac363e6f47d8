"""The saved acks of a group that a client has left need no further call to its shard."""

import signal
import time

from harness import DRIVER_COMMANDS, connect_driver

GROUPS = [f"g{index}" for index in range(20)]


def read_and_leave_groups(driver):
    driver.call("subscribe")
    for _ in GROUPS:
        driver.call("ack_message", index=driver.receive_message(10)["index"])
    for group in GROUPS:
        driver.call("leave", group=group)
    while driver.receive_event(1):
        pass


def test_close_succeeds_after_restart_while_shard_of_left_group_is_unavailable(start_cluster):
    """The clients are paused until one storage node has stopped again, so that they reconnect without its shards."""
    cluster = start_cluster(3, len(DRIVER_COMMANDS), init_arguments=["--replicas=1"])
    storage_nodes, members = cluster.storage_nodes, dict(zip(DRIVER_COMMANDS, cluster.member_nodes, strict=True))
    drivers = {language: connect_driver(language, node, node.api_address) for language, node in members.items()}
    for group in GROUPS:
        storage_nodes[0].create_group(group, members.values(), open=True)
        storage_nodes[0].save_message(group)
    for driver in drivers.values():
        read_and_leave_groups(driver)
    cluster.kill_nodes(storage_nodes)
    for driver in drivers.values():
        driver.process.send_signal(signal.SIGSTOP)
    cluster.start_nodes(storage_nodes)
    for node in cluster.member_nodes:
        node.wait_until_ready()
    time.sleep(3)
    storage_nodes[2].kill_process()
    for driver in drivers.values():
        driver.process.send_signal(signal.SIGCONT)
    time.sleep(4)
    calls = {language: driver.start_call("close") for language, driver in drivers.items()}
    assert {language: call.result(40).get("error") for language, call in calls.items()} == dict.fromkeys(calls)
