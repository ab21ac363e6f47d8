"""After a start from images has undone a leave, the libraries drop an `ack` of reused sequences without an error.

A client subscribes, reads 1 to 6 and leaves. The images end at 1. The new messages 2 to 4 are read in a page, and the
client acknowledges 4. With --control, a new client does, which reports the node's refusal.
"""

import shutil
import signal
import time
from collections.abc import Callable
from pathlib import Path

from support import IS_CONTROL, Cluster, Driver, Node, get_driver_commands, run_check


def restart_nodes(nodes: list[Node], change_directory: Callable[[Path], None]) -> None:
    for node in nodes:
        node.process.send_signal(signal.SIGTERM)
    for node in nodes:
        node.process.wait(30)
        change_directory(node.data_directory)
    for node in nodes:
        node.start(is_waiting=False)
    for node in nodes:
        node.wait_until_ready()


def save_image(directory: Path) -> None:
    shutil.copytree(directory, directory.with_suffix(".image"), ignore=shutil.ignore_patterns("*.sock", "reserve"))


def restore_image(directory: Path) -> None:
    shutil.rmtree(directory)
    shutil.copytree(directory.with_suffix(".image"), directory)


def read_and_leave_group(language: str, admin: Node, node: Node) -> Driver:
    driver = Driver(language, node, node.address)
    driver.call("subscribe")
    for _ in range(6):
        driver.call("ack_message", index=driver.receive_message(10)["index"])
    driver.call("leave", group="room")
    while driver.receive_event(1):
        pass
    # The `joined` event completes the pending `receive`.
    admin.create_group(language, [node])
    assert driver.receive_event(5)["type"] == "joined"
    driver.call("unsubscribe")
    return driver


def detect_bug() -> bool:
    with Cluster() as cluster:
        admin, members = cluster.nodes[0], dict(zip(get_driver_commands(), cluster.nodes))
        admin.create_group("room", cluster.nodes)
        admin.send_message("room")
        restart_nodes(cluster.nodes, save_image)
        for _ in range(5):
            admin.send_message("room")
        drivers = {language: read_and_leave_group(language, admin, node) for language, node in members.items()}
        restart_nodes(cluster.nodes, restore_image)
        time.sleep(3)
        sequences = [admin.send_message("room", "new") for _ in range(3)]
        if IS_CONTROL:
            drivers = {language: Driver(language, node, node.address) for language, node in members.items()}
        results = {}
        for language, node in members.items():
            page = node.request_json("/v1/groups/room/messages?after=1")
            assert [message["sequence"] for message in page["messages"]] == sequences
            drivers[language].call("ack", group="room", sequence=sequences[-1])
            has_error = "error" in drivers[language].start_call("close").result(30)
            results[language] = {"cursor": admin.get_cursors("room")[node.peer_id], "has_error": has_error}
        print(f"expected the cursor {sequences[-1]} or an error from close, got {results}")
        return any(result["cursor"] != sequences[-1] and not result["has_error"] for result in results.values())


run_check(detect_bug)
