"""A transient send follows its peer's earlier operations on the group, including an ack with an `id`."""

from harness import Subscription, build_shim, connect_driver, get_result, poll_until, set_disk_fault, wait_until


def test_transient_send_waits_for_earlier_durable_ack(start_cluster):
    cluster = start_cluster(3, 2, environment=build_shim())
    sender, receiver = cluster.member_nodes
    sender.create_group("room", [sender, receiver])
    sender.save_message("room")
    client, subscription = connect_driver("python", sender), Subscription(receiver)
    wait_until(lambda: subscription.list_events("message"), "the first message")
    for node in cluster.storage_nodes:
        set_disk_fault(node, "hung-write")
    earlier = client.start_call("ack_durably", group="room", sequence=1)
    client.start_send("room", "done", durable=False)
    is_overtaken = poll_until(lambda: subscription.list_events("transient"), 0.5) and not earlier.done()
    for node in cluster.storage_nodes:
        set_disk_fault(node, "hung-write", False)
    get_result(earlier)
    assert not is_overtaken, "another peer has the transient message, while no disk has saved the earlier ack"
    wait_until(lambda: subscription.list_events("transient"), "the transient message")
