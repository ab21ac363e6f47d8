"""Each service on a node learns that the peer has lost its groups."""

import contextlib

from harness import Stream, poll_until, require


def has_long_absence(events):
    return any(event["type"] == "long_absence" for event in events)


def start_expired_node(start_cluster):
    """Returns a node whose lease has ended its membership of "billing-1"."""
    cluster = start_cluster(3)
    node = cluster.add_member(arguments=["--lease", "1s"])
    cluster.nodes[0].create_group("billing-1", [node])
    node.kill_process()
    is_expired = poll_until(lambda: cluster.nodes[0].get_field("member_count", "/v1/groups/billing-1") == 0, 30)
    require(is_expired, "the lease has not ended")
    node.start()
    return node


def confirm_expiry_for_one_prefix(start_cluster):
    """Returns such a node. Only the prefix "chat-" has been told."""
    node = start_expired_node(start_cluster)
    require(has_long_absence(node.receive_events(has_long_absence, 20, prefix="chat-")), "no long_absence has come")
    with contextlib.closing(Stream(node)) as stream:
        stream.require_result("subscribe", prefix="chat-", takeover=True)
        stream.require_result("ack", group="long_absence", sequence=0)
    return node


def test_later_prefix_gets_long_absence(start_cluster):
    node = confirm_expiry_for_one_prefix(start_cluster)
    assert has_long_absence(node.receive_events(has_long_absence, 10, prefix="billing-"))


def test_later_prefix_gets_long_absence_after_a_restart_of_the_node(start_cluster):
    node = confirm_expiry_for_one_prefix(start_cluster)
    node.cluster.restart_nodes([node])
    assert has_long_absence(node.receive_events(has_long_absence, 10, prefix="billing-"))


def test_listen_to_one_group_confirms_long_absence_for_no_prefix(start_cluster):
    node = start_expired_node(start_cluster)
    node.create_group("chat-1", [node])
    require(has_long_absence(node.receive_events(has_long_absence, 20, prefix="chat-")), "no long_absence has come")
    node.save_message("chat-1")
    node.run_command("listen", "chat-1", "--count", "1")
    assert has_long_absence(node.receive_events(has_long_absence, 10, prefix="billing-"))
