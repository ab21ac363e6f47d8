"""A client acknowledges exactly what its application has processed."""

import os
import select
import signal
import socket
import time

import pytest

from harness import DRIVER_COMMANDS, Proxy, connect_driver, require


def list_redelivered_sequences(language, sender, node):
    group = language
    sender.create_group(group, [node], open=True)
    for _ in range(5):
        sender.save_message(group)
    driver = connect_driver(language, node)
    driver.call("subscribe")
    messages = [driver.receive_message(10) for _ in range(5)]
    driver.call("unsubscribe")
    driver.call("subscribe", cursors={group: 5})
    sender.save_message(group)
    next_message = driver.receive_message(10)
    driver.call("ack_message", index=messages[0]["index"])
    driver.call("ack_message", index=next_message["index"])
    time.sleep(2)
    driver.kill()
    successor = connect_driver(language, node)
    successor.call("subscribe", takeover=True)
    return [message["sequence"] for message in iter(lambda: successor.receive_message(1), None)]


def test_ack_after_new_subscription_does_not_cover_running_handlers(start_cluster):
    """A client reads 1 to 5, subscribes again with the cursor 5, and reads 6. It acks 1 and 6, and is killed."""
    cluster = start_cluster(3)
    pairs = zip(DRIVER_COMMANDS, cluster.nodes, strict=True)
    sequences = {language: list_redelivered_sequences(language, cluster.nodes[0], node) for language, node in pairs}
    assert sequences == {language: [2, 3, 4, 5, 6] for language in DRIVER_COMMANDS}


def test_worker_that_is_disconnected_for_two_seconds_loses_its_running_message(start_cluster):
    """A limit of docs/guarantees.md: the node cannot tell that worker from a killed one."""
    cluster = start_cluster(3, 1)
    (node,) = cluster.member_nodes
    node.create_group("room", [node], open=True)
    proxy = Proxy(node)
    worker, other_worker = connect_driver("python", node, proxy.address), connect_driver("python", node)
    worker.call("subscribe", shared=True)
    sequence = node.save_message("room")
    require(worker.receive_message(10), "the first worker got no message")
    other_worker.call("subscribe", shared=True)
    worker.process.send_signal(signal.SIGSTOP)
    disconnect_time = time.monotonic()
    proxy.close()
    message = other_worker.receive_message(5)
    assert message and message["sequence"] == sequence
    assert time.monotonic() - disconnect_time >= 2


@pytest.mark.parametrize(("output", "expected_cursor"), [("pipe", 2), ("socket", 1)])
def test_listen_acknowledges_line_that_was_read_just_before_close_only_from_pipe(
    start_cluster, output, expected_cursor
):
    """A limit of docs/guarantees.md. `listen` is paused, so it cannot poll between the read and the close."""
    cluster = start_cluster(3)
    node = cluster.nodes[0]
    node.create_group("room", [node], open=True)
    node.save_message("room")
    node.run_command("listen", "--count=1")
    node.save_message("room", "second")
    reader, writer = os.pipe() if output == "pipe" else (end.detach() for end in socket.socketpair())
    process = cluster.start_process(node.build_command("listen"), stdout=writer)
    os.close(writer)
    require(select.select([reader], [], [], 20)[0], "`listen` has printed nothing")
    process.send_signal(signal.SIGSTOP)
    os.waitpid(process.pid, os.WUNTRACED)
    require(os.read(reader, 65536).endswith(b"second\n"), "`listen` has not printed the second message")
    os.close(reader)
    process.send_signal(signal.SIGCONT)
    process.terminate()
    process.wait(30)
    assert node.get_cursors("room")[node.peer_id] == expected_cursor
