"""A message that waits in the buffers of a working subscriber does not count as ignored."""

import contextlib
import math
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness import Stream, Subscription, encode_payload, require

GROUPS = [f"jobs-{index}" for index in range(8)]
RETENTION_MS = 2000
HANDLER_DURATION_S = 0.02
# The socket and the reader buffer that many messages, which take three retention periods to process.
WINDOW_MESSAGE_COUNT = 300
PAYLOAD_BYTES = 100
EVENT_COST = 64 + len(GROUPS[0]) + PAYLOAD_BYTES


@pytest.fixture(params=["alone", "beside_a_faster_subscriber"])
def node(request, start_cluster):
    (node,) = start_cluster(3, 1).member_nodes
    for group in GROUPS:
        node.create_group(group, [node], retention_ms=RETENTION_MS)
    is_finished = threading.Event()

    def send_chat_messages():
        while not is_finished.wait(0.1):
            node.save_message("chat")

    with contextlib.ExitStack() as exit_stack:
        if request.param != "alone":
            node.create_group("chat", [node])
            exit_stack.enter_context(contextlib.closing(Subscription(node, prefix="chat")))
            exit_stack.enter_context(ThreadPoolExecutor()).submit(send_chat_messages)
            exit_stack.callback(is_finished.set)
        yield node


def subscribe_with_window(node):
    stream = Stream(node)
    stream.send_requests(
        {"op": "subscribe", "prefix": "jobs-", "credit": WINDOW_MESSAGE_COUNT * EVENT_COST, "takeover": True}
    )
    return contextlib.closing(stream)


def save_backlogs(node, message_count):
    with contextlib.closing(Stream(node)) as sender:
        sends = [{"op": "send", "group": group, "payload": encode_payload("x" * PAYLOAD_BYTES)} for group in GROUPS]
        counts = sender.run_pipeline((send for send in sends for _ in range(message_count)), window=1000)
        require(counts.keys() == {"ok"}, f"a send has failed: {counts}")


def read_steadily(stream, last_sequence=None, max_event_count=math.inf):
    """Acknowledges each event after HANDLER_DURATION_S, in the order of arrival. Returns the gaps."""
    deadline, event_count, gaps, unfinished_groups = time.monotonic() + 90, 0, [], set(GROUPS)
    while unfinished_groups:
        require(time.monotonic() < deadline, f"the groups {unfinished_groups} lack their last messages")
        for event in stream.receive_items():
            if event["type"] in ("message", "gap"):
                time.sleep(HANDLER_DURATION_S)
                sequence = event.get("sequence", event.get("last_sequence"))
                ack = {"op": "ack", "group": event["group"], "sequence": sequence}
                stream.send_requests(ack, {"op": "credit", "credit": EVENT_COST})
                gaps += [event] * (event["type"] == "gap")
                unfinished_groups -= {event["group"]} if sequence == last_sequence else set()
                event_count += 1
                if event_count == max_event_count:
                    return gaps
    return gaps


def test_steady_reader_gets_no_gap(node):
    with subscribe_with_window(node) as stream:
        save_backlogs(node, 100)
        assert read_steadily(stream, last_sequence=100) == []


def test_steady_reader_gets_no_gap_when_it_subscribes_again(node):
    save_backlogs(node, 300)
    for max_event_count in (200, 400):
        with subscribe_with_window(node) as stream:
            assert read_steadily(stream, max_event_count=max_event_count) == []
