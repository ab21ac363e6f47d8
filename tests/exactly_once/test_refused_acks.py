"""A released group moves only once its position is acknowledged, and a refused ack has no effect."""

import contextlib
import time

from harness import Stream, Subscription, require, wait_until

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


def test_refused_acks_do_not_displace_a_valid_one(start_cluster):
    """Two acks beyond the last sequence arrive while the node waits for the group's status."""
    valid_sequence = 4
    cluster = start_cluster(3, 1)
    (node,) = cluster.member_nodes
    node.create_group("room", [node])
    node.save_messages(["room"], 5)
    cluster.kill_nodes([node])
    node.start()
    for storage_node in cluster.storage_nodes:
        storage_node.pause_process()
    with contextlib.closing(Stream(node)) as stream:
        # An ack with an ID that the node cannot verify makes it discard the group's status.
        invalid_sequences = [100, 101]
        invalid_ids = [stream.start_call("ack", group="room", sequence=sequence) for sequence in invalid_sequences]
        stream.send_requests({"op": "ack", "group": "room", "sequence": valid_sequence})
        stream.require_result("hello")
        for storage_node in cluster.storage_nodes:
            storage_node.resume_process()
        answers = [stream.wait_for_answer(request_id) for request_id in invalid_ids]
        require(all(answer.get("code") == "invalid_request" for answer in answers), f"unexpected answers {answers}")
        stream.require_result("flush_acks")
        require(not stream.list_events("error"), f"the valid ack was refused: {stream.events}")
    assert node.get_cursors("room")[node.peer_id] == valid_sequence, "flush_acks has confirmed an ack that is lost"
