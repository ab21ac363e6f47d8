"""A released group moves only once its position is acknowledged, and a refused ack has no effect."""

import time

from harness import Subscription, require, wait_until

GROUPS = [f"room-{index}" for index in range(4)]


def test_refused_ack_moves_no_group(start_cluster):
    """A worker has released a group whose handler still runs. It then acknowledges beyond the last sequence."""
    (node,) = start_cluster(3, 1).member_nodes
    for group in GROUPS:
        node.create_group(group, [node])
    node.save_messages(GROUPS, 1)
    first_worker = Subscription(node, is_acknowledging=False, shared=True)
    wait_until(lambda: len(first_worker.list_events("message")) == len(GROUPS), "the messages")
    second_worker = Subscription(node, is_acknowledging=False, shared=True)
    wait_until(lambda: first_worker.list_events("release"), "a release")
    group = first_worker.list_events("release")[0]["group"]
    first_worker.send_requests({"op": "release", "group": group, "sequence": 1})
    time.sleep(1)
    answer = first_worker.call_operation("ack", group=group, sequence=99)
    require(answer.get("outcome") == "refused", f"the ack is not refused: {answer}")
    time.sleep(3)
    assert second_worker.list_events("message", group) == []
