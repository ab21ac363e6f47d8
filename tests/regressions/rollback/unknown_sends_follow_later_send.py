"""Bug 602: no pipelined send of a closed connection follows a later send.

In half of the rounds the node is paused for 0.2 s. With --control, the pipeline has 20 sends.
"""

import base64
import signal
import time

from support import IS_CONTROL, Cluster, Stream, require, run_script

SEND_COUNT, ROUND_COUNT = 20 if IS_CONTROL else 3000, 5


def receive_result(stream):
    deadline = time.monotonic() + 10
    while not (items := stream.receive_items()):
        require(time.monotonic() < deadline, "the node did not answer within 10 s")
    require(items[0]["type"] == "result", str(items[0]))
    return items[0]


def call_node(stream, op, **fields):
    stream.send_requests({"op": op, "id": 0, **fields})
    return receive_result(stream)


def run_round(node, group, is_paused):
    """Returns the key's final value."""
    producer, successor = Stream(node), Stream(node)
    call_node(producer, "create", group=group, compact=True)
    call_node(successor, "heartbeat")
    old_send, new_send = (
        {"op": "send", "id": 1, "group": group, "key": "score", "payload": base64.b64encode(value).decode()}
        for value in (b"old", b"new")
    )
    if is_paused:
        node.process.send_signal(signal.SIGSTOP)
        time.sleep(0.05)
    producer.send_requests(*[old_send] * SEND_COUNT)
    producer.close()
    time.sleep(0.1 if is_paused else 0)
    successor.send_requests(new_send)
    if is_paused:
        time.sleep(0.1)
        node.process.send_signal(signal.SIGCONT)
    receive_result(successor)
    time.sleep(0.5)
    return base64.b64decode(call_node(successor, "state", group=group)["entries"][0]["payload"])


def main():
    with Cluster(3, 1) as cluster:
        node = cluster.member_nodes[0]
        values = [run_round(node, f"room-{index}", index >= ROUND_COUNT) for index in range(2 * ROUND_COUNT)]
        return "each value is 'new'", values, set(values) != {b"new"}


run_script(main)
