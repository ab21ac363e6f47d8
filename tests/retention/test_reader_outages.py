"""No message in a steady reader's window expires while its node is down for less than a period."""

import contextlib
import time

from harness import Subscription, wait_until

RETENTION_S = 6
HANDLER_DURATION_S = 0.04


def test_steady_reader_gets_no_gap(start_cluster):
    (node,) = start_cluster(1, 1, init_arguments=["--replicas=1", "--shards=1"]).member_nodes
    for group in ("bulk", "orders"):
        node.create_group(group, [node], retention_ms=RETENTION_S * 1000)
    with contextlib.closing(Subscription(node, False)) as reader:
        node.save_messages(["bulk"], 300)
        wait_until(lambda: len(reader.list_events("message")) == 300, "the backlog of bulk")
        node.save_message("orders")
        deadline = time.monotonic() + 0.95 * RETENTION_S
        for event in reader.list_events("message", "bulk"):
            time.sleep(HANDLER_DURATION_S)
            reader.send_requests({"op": "ack", "group": "bulk", "sequence": event["sequence"]})
            if time.monotonic() > deadline:
                break
        node.stop_process()
    time.sleep(RETENTION_S / 2)
    node.start()
    with contextlib.closing(Subscription(node, False, takeover=True)) as reader:
        wait_until(lambda: reader.list_events("message", "orders") + reader.list_events("gap", "orders"), "an event")
        assert reader.list_events("gap") == []
