"""`long_absence` stands for memberships that have ended unseen, and repeats only until it is acknowledged."""

import time

from harness import Stream, Subscription, poll_until, require

GROUP_COUNT = 40


def drop_membership(sender, member):
    """Ends a membership, and waits for ten retention periods."""
    sender.require_result("create", group="dropped", members=[member.peer_id])
    sender.require_result("delete", group="dropped")
    time.sleep(20)


def test_acks_of_later_messages_end_long_absence(start_cluster):
    """A stopped peer returns, gets the notice and a message in each of 40 groups, and acknowledges those messages."""
    cluster = start_cluster(3, 1, init_arguments=["--retention", "2s"])
    sender, (member,) = Stream(cluster.nodes[0]), cluster.member_nodes
    member.stop_process()
    drop_membership(sender, member)
    for index in range(GROUP_COUNT):
        sender.require_result("create", group=f"room-{index}", members=[member.peer_id], retention_ms=3_600_000)
        sender.save_message(f"room-{index}", "payload")
    member.start()
    time.sleep(2)
    first = Subscription(member, is_acknowledging=False)
    require(poll_until(lambda: len(first.list_events("message")) == GROUP_COUNT, 10), "a message is missing")
    assert first.events[0]["type"] == "long_absence"
    for message in first.list_events("message"):
        first.require_result("ack", group=message["group"], sequence=message["sequence"])
    time.sleep(4)
    second = Subscription(member, is_acknowledging=False, takeover=True)
    time.sleep(1)
    assert second.list_events("long_absence") == []


def acknowledge_long_absence(node):
    """Returns whether a short subscription got the notice."""
    subscription = Subscription(node, is_acknowledging=False)
    has_notice = poll_until(lambda: subscription.list_events("long_absence"), 0.5, 0.02)
    subscription.send_requests({"op": "ack", "group": "long_absence", "sequence": 0})
    subscription.require_result("flush_acks")
    subscription.close()
    time.sleep(1.3)
    return has_notice


def test_acknowledged_long_absence_does_not_repeat(start_cluster):
    """The peer has no subscriber while its membership is dropped. Its node is killed after the third subscription."""
    cluster = start_cluster(3, 1, init_arguments=["--retention", "2s"])
    (member,) = cluster.member_nodes
    drop_membership(Stream(cluster.nodes[0]), member)
    notices = [acknowledge_long_absence(member) for _ in range(3)]
    member.kill_process()
    member.start()
    notices += [acknowledge_long_absence(member) for _ in range(2)]
    assert notices == [True, False, False, False, False]
