"""An ignored message expires although its subscriber keeps restarting."""

import contextlib
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness import Subscription, require, wait_until

RETENTION_S = 3
MAX_DURATION_S = 8 * RETENTION_S
RUN_DURATION_S = 0.5


def run_crash_loop(node, run_worker):
    """Returns the age of the message of `jobs-poison` at its gap, or None after MAX_DURATION_S."""
    start_time = time.monotonic()
    while time.monotonic() < start_time + MAX_DURATION_S:
        with contextlib.closing(Subscription(node, False, prefix="jobs-", takeover=True)) as worker:
            wait_until(lambda: [1 for event in worker.events if "sequence" in event or "reason" in event], "an event")
            run_worker(worker)
            if worker.list_events("gap", "jobs-poison"):
                return time.monotonic() - start_time
            require(worker.list_events("message", "jobs-poison"), "the worker has not got the ignored message")
        time.sleep(0.1)
    return None


@pytest.fixture
def node(start_cluster):
    (node,) = start_cluster(1, 1, init_arguments=["--replicas=1", "--shards=1"]).member_nodes
    node.create_group("jobs-poison", [node], retention_ms=RETENTION_S * 1000)
    return node


def test_message_expires_beside_a_service_that_acknowledges_in_batches(node):
    """The worker never acknowledges. Another service acknowledges once a second."""
    node.create_group("chat", [node])
    is_finished = threading.Event()

    def run_chat_service(stream):
        while not is_finished.is_set():
            for _ in range(10):
                sequence = node.save_message("chat")
                time.sleep(0.1)
            stream.send_requests({"op": "ack", "group": "chat", "sequence": sequence})

    with contextlib.closing(Subscription(node, False, prefix="chat")) as chat, ThreadPoolExecutor() as pool:
        service = pool.submit(run_chat_service, chat)
        try:
            node.save_message("jobs-poison")
            age_s = run_crash_loop(node, lambda _: time.sleep(RUN_DURATION_S))
        finally:
            is_finished.set()
        service.result()
    assert age_s is not None
