"""After all storage nodes have restarted, `close` fails while the shard of a left group is unavailable.

Every ack was saved before the restart. The clients are paused until one storage node has stopped again, so that they
reconnect without its shards. With --control, that node keeps running.
"""

import signal
import time

from support import IS_CONTROL, Cluster, Driver, get_driver_commands, run_check

GROUPS = [f"g{index}" for index in range(20)]


def read_and_leave_groups(driver: Driver) -> None:
    driver.call("subscribe")
    for _ in GROUPS:
        driver.call("ack_message", index=driver.receive_message(10)["index"])
    for group in GROUPS:
        driver.call("leave", group=group)
    while driver.receive_event(1):
        pass


def detect_bug() -> bool:
    with Cluster(3, replica_count=1) as cluster:
        storage_nodes = list(cluster.nodes)
        members = {language: cluster.add_member() for language in get_driver_commands()}
        drivers = {language: Driver(language, node, node.address) for language, node in members.items()}
        for group in GROUPS:
            storage_nodes[0].create_group(group, members.values())
            storage_nodes[0].send_message(group)
        for driver in drivers.values():
            read_and_leave_groups(driver)
        for node in storage_nodes:
            node.stop()
        for driver in drivers.values():
            driver.process.send_signal(signal.SIGSTOP)
        for node in storage_nodes:
            node.start(is_waiting=False)
        for node in cluster.nodes:
            node.wait_until_ready()
        time.sleep(3)
        if not IS_CONTROL:
            storage_nodes[2].stop()
        for driver in drivers.values():
            driver.process.send_signal(signal.SIGCONT)
        time.sleep(4)
        calls = {language: driver.start_call("close") for language, driver in drivers.items()}
        errors = {language: call.result(40).get("error") for language, call in calls.items()}
        print(f"expected no error from close, got {errors}")
        return any(errors.values())


run_check(detect_bug)
