"""A message that waits in the buffers of a working subscriber does not count as ignored."""

import contextlib
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from harness import Stream, Subscription, encode_payload, require

RETENTION_MS = 2000
HANDLER_DURATION_S = 0.02
# The socket and the reader buffer that many messages, which take three retention periods to process.
WINDOW_MESSAGE_COUNT = 300
PAYLOAD_BYTES = 100


def read_backlog_steadily(node, groups, message_count):
    """Acknowledges each event after HANDLER_DURATION_S, in the order of arrival. Returns the gaps."""
    event_cost, gaps, unfinished_groups = 64 + len(groups[0]) + PAYLOAD_BYTES, [], set(groups)
    with contextlib.closing(Stream(node)) as stream:
        stream.send_requests({"op": "subscribe", "prefix": "jobs-", "credit": WINDOW_MESSAGE_COUNT * event_cost})
        for group in groups:
            send = {"op": "send", "group": group, "payload": encode_payload("x" * PAYLOAD_BYTES)}
            with contextlib.closing(Stream(node)) as sender:
                require(sender.run_pipeline([send] * message_count) == {"ok": message_count}, "a send has failed")
        deadline = time.monotonic() + 90
        while unfinished_groups:
            require(time.monotonic() < deadline, f"the groups {unfinished_groups} lack their last messages")
            for event in stream.receive_items():
                if event["type"] in ("message", "gap"):
                    time.sleep(HANDLER_DURATION_S)
                    sequence = event.get("sequence", event.get("last_sequence"))
                    ack = {"op": "ack", "group": event["group"], "sequence": sequence}
                    stream.send_requests(ack, {"op": "credit", "credit": event_cost})
                    gaps += [event] * (event["type"] == "gap")
                    unfinished_groups -= {event["group"]} if sequence == message_count else set()
    return gaps


def create_groups(node):
    groups = [f"jobs-{index}" for index in range(8)]
    for group in groups:
        node.create_group(group, [node], retention_ms=RETENTION_MS)
    return groups


def test_steady_reader_gets_no_gap(start_cluster):
    (node,) = start_cluster(3, 1).member_nodes
    assert read_backlog_steadily(node, create_groups(node), 100) == []


def test_steady_reader_gets_no_gap_beside_a_faster_subscriber(start_cluster):
    (node,) = start_cluster(3, 1).member_nodes
    node.create_group("chat", [node])
    is_finished = threading.Event()

    def send_chat_messages():
        while not is_finished.wait(0.1):
            node.save_message("chat")

    with contextlib.closing(Subscription(node, prefix="chat")), contextlib.ExitStack() as exit_stack:
        exit_stack.enter_context(ThreadPoolExecutor()).submit(send_chat_messages)
        exit_stack.callback(is_finished.set)
        assert read_backlog_steadily(node, create_groups(node), 100) == []
