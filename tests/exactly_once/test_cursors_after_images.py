"""Nodes start from old disk images, and nobody runs `cluster recover`. No cursor or ack may hide a saved message."""

import shutil
import time

from harness import DRIVER_COMMANDS, connect_driver, get_messages, poll_until, require, summarize_events


def receive_three_messages(member, timeout_s):
    events = member.receive_events(lambda events: len(get_messages(events)) == 3, timeout_s)
    require(len(get_messages(events)) == 3, f"the member got only {summarize_events(events)} before the restore")


def test_cursor_skips_nothing_after_all_nodes_start_from_images(start_cluster):
    """A member receives messages beyond the images of the running nodes, its own included.

    The nodes or the member may also refuse to serve.
    """
    cluster = start_cluster(3, 1)
    (member,), sender = cluster.member_nodes, cluster.storage_nodes[0]
    sender.create_group("room", [member])
    for node in cluster.nodes:
        node.save_image()
    for index in range(3):
        sender.save_message("room", f"old-{index}")
    receive_three_messages(member, 10)
    cluster_id = member.get_cluster_id()
    cluster.kill_nodes(cluster.nodes)
    for node in cluster.storage_nodes:
        node.restore_image()
        node.start_process()
    if not poll_until(lambda: sender.send_message("room", "new-0", "new-0", 2000)[0] == 200, 35):
        require(cluster.get_status().get("outage"), "the restored nodes neither serve nor report an outage")
        return
    for index in range(5):
        sender.save_message("room", f"new-{index}", f"new-{index}")
    member.restore_image()
    member.start_process()
    if not poll_until(member.is_ready, 20):
        require(member.get_field("not_ready_reason"), "the member is neither ready nor says why")
        return
    events = member.receive_events(
        lambda events: b"new-4" in get_messages(events).values(), 15, {"room": 3}, cluster_id=cluster_id
    )
    assert list(get_messages(events).values()) == [f"new-{index}".encode() for index in range(5)]


def test_cursor_without_cluster_id_skips_nothing_after_founder_starts_from_early_image(start_cluster):
    """The first node starts from an image from before the second one joined, beside empty nodes."""

    def save_messages(label, message_count):
        founder.create_group("room", [founder])
        return founder.save_messages(["room"], message_count, label=label)

    cluster = start_cluster()
    founder = cluster.add_node()
    founder.save_image()
    cluster.add_nodes(2)
    save_messages("old", 3)
    receive_three_messages(founder, 10)
    cluster.kill_nodes(cluster.nodes)
    founder.restore_image()
    for node in cluster.nodes:
        if node is not founder:
            shutil.rmtree(node.data_directory)
        node.start()
    cluster.wait_until_settled()
    saved = save_messages("new", 5)
    assert get_messages(founder.receive_through(saved, 8, {"room": 3})) == saved


def test_killed_member_gets_gap_and_every_send_after_start_from_images(start_cluster):
    """The directory does not change after the images of the running storage nodes. The member may also be refused."""
    cluster = start_cluster(3, 1)
    nodes, (member,) = cluster.storage_nodes, cluster.member_nodes
    sender = nodes[0]
    sender.create_group("room", [member])
    for node in nodes:
        node.pause_process()
    for node in nodes:
        node.copy_data_directory()
    for node in nodes:
        node.resume_process()
    sender.save_messages(["room"], 3, label="undone")
    receive_three_messages(member, 20)
    cluster.kill_nodes(cluster.nodes)
    cluster.restore_nodes(nodes)
    sender.wait_until_ready()
    saved = sender.save_messages(["room"], 5, label="saved")
    member.start_process()
    if not poll_until(member.is_ready, 20):
        assert "descend" in member.get_field("not_ready_reason")
        return
    events = member.receive_through(saved, 20, {"room": 3})
    gaps = [(event["first_sequence"], event["last_sequence"]) for event in events if event["type"] == "gap"]
    assert (gaps, get_messages(events)) == ([(4, min(saved)[1] - 1)], saved)


def read_and_leave_group(language, admin, node):
    driver = connect_driver(language, node, node.api_address)
    driver.call("subscribe")
    for _ in range(6):
        driver.call("ack_message", index=driver.receive_message(10)["index"])
    driver.call("leave", group="room")
    while driver.receive_event(1):
        pass
    # The `joined` event completes the pending `receive`.
    admin.create_group(language, [node], open=True)
    require(driver.receive_event(5)["type"] == "joined", "the next event is no `joined`")
    driver.call("unsubscribe")
    return driver


def test_ack_of_page_is_saved_after_images_undo_leave(start_cluster):
    """A client reads 1 to 6 and leaves. The images end at 1. It reads a page of three new messages, and acks it."""
    cluster = start_cluster(3)
    admin, members = cluster.nodes[0], dict(zip(DRIVER_COMMANDS, cluster.nodes, strict=True))
    admin.create_group("room", cluster.nodes, open=True)
    admin.save_message("room")
    cluster.stop_nodes(cluster.nodes)
    for node in cluster.nodes:
        node.save_image()
    cluster.start_nodes(cluster.nodes)
    for _ in range(5):
        admin.save_message("room")
    drivers = {language: read_and_leave_group(language, admin, node) for language, node in members.items()}
    cluster.stop_nodes(cluster.nodes)
    for node in cluster.nodes:
        node.restore_image()
    cluster.start_nodes(cluster.nodes)
    time.sleep(3)
    sequences = [admin.save_message("room", "new") for _ in range(3)]
    for language, node in members.items():
        page = node.get_json("/v1/groups/room/messages?after=1")
        require([message["sequence"] for message in page["messages"]] == sequences, f"the page is {page}")
        drivers[language].call("ack", group="room", sequence=sequences[-1])
        assert "error" not in drivers[language].start_call("close").result(30), language
        assert admin.get_cursors("room")[node.peer_id] == sequences[-1], language
