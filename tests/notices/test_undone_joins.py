"""A peer learns that a restore has undone its join."""

from harness import require


def receive_types(member, duration_s):
    return [event["type"] for event in member.receive_events(lambda _: False, duration_s)]


def test_new_subscriber_of_restored_node_gets_long_absence(start_cluster):
    cluster = start_cluster(3)
    admin, _, member = cluster.nodes
    cluster.back_up_nodes(cluster.nodes)
    admin.create_group("room", [member])
    admin.save_messages(["room"], 1)
    require("message" in receive_types(member, 3), "the message was not delivered")
    cluster.restore_nodes(cluster.nodes)
    admin.force_recovery()
    member.wait_until_ready()
    assert "long_absence" in receive_types(member, 5)
