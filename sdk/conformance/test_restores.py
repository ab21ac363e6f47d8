"""A client that runs through a restore gets each later event, and one that runs through a restart no gap."""

import shutil
import signal

import pytest

from harness import get_result, start_host_cluster, wait_until

IS_SHARED = pytest.mark.parametrize("is_shared", [False, True])


@pytest.fixture
def cluster(tmp_path):
    with start_host_cluster(tmp_path, 3) as cluster:
        yield cluster


def restart_nodes(nodes, change_directory=lambda _path: None):
    for node in nodes:
        node.kill_process()
    for node in nodes:
        change_directory(node.data_directory)
        node.start_process()
    for node in nodes:
        node.wait_until_ready()


def save_image(path):
    shutil.copytree(path, path.with_suffix(".image"), ignore=shutil.ignore_patterns("*.sock"))


def restore_image(path):
    shutil.rmtree(path)
    shutil.copytree(path.with_suffix(".image"), path)


def send_messages(environment, count):
    """Returns their sequences."""
    route = f"/v1/groups/{environment.group}/messages?timeout_ms=50000"
    return [environment.node.call_route("POST", route, b"")["sequence"] for _ in range(count)]


def receive_events(client, last_sequence):
    """Returns the events up to the message or the gap that ends at `last_sequence`."""
    events = []
    while not events or events[-1]["type"] == "left" or get_last_sequence(events[-1]) < last_sequence:
        events += client.call("receive", count=1)
    return events


def get_last_sequence(event):
    return event.get("sequence", event.get("last_sequence", 0))


def describe_sequences(events):
    """Returns each message's sequence, each gap's reason, and the type of each other event."""
    return [event.get("reason") or event.get("sequence", event["type"]) for event in events]


def start_reader(environment, is_shared):
    """Returns a client that has read the messages 1 to 5. The images of all nodes, its own too, have only the first."""
    client = environment.connect_member()
    send_messages(environment, 1)
    restart_nodes([*environment.cluster.storage_nodes, environment.node], save_image)
    client.call("subscribe", shared=is_shared)
    send_messages(environment, 4)
    assert describe_sequences(receive_events(client, 5)) == ["joined", 1, 2, 3, 4, 5]
    return client


def restore_cluster(environment):
    """Leaves the client disconnected."""
    environment.proxy.is_accepting = False
    restart_nodes([*environment.cluster.storage_nodes, environment.node], restore_image)


def assert_gap_and_messages(client, sequences, first_missed=6, may_repeat_image=False):
    """Asserts that the next events are the gap after the undone messages, and the messages `sequences`.

    With `may_repeat_image`, it ignores `long_absence` and the events that the image has: `joined` and message 1.
    """
    events = receive_events(client, sequences[-1])
    gap, *messages = [event for event in events if not may_repeat_image or get_last_sequence(event) > 1]
    assert (gap["reason"], gap["first_sequence"], gap["last_sequence"]) == ("lost", first_missed, sequences[0] - 1)
    assert describe_sequences(messages) == sequences


@IS_SHARED
def test_reader_of_undone_messages_gets_every_send_although_another_subscriber_was_given_them(environment, is_shared):
    client = start_reader(environment, is_shared)
    client.call("ack", group=environment.group, sequence=5)
    restore_cluster(environment)
    sequences = send_messages(environment, 5)
    other_client = environment.start_driver()
    get_result(other_client.start_connect(address=environment.node.api_address, token=environment.node.read_token()))
    other_client.call("subscribe")
    assert describe_sequences(receive_events(other_client, sequences[-1])) == ["joined", 1, *sequences]
    other_client.call("close")
    environment.proxy.is_accepting = True
    assert_gap_and_messages(client, sequences)
    wait_until(lambda: environment.get_cursor() > 0, "the ack of the restored message")
    assert environment.get_cursor() == 1
    environment.proxy.disconnect()
    (sequence,) = send_messages(environment, 1)
    assert describe_sequences(receive_events(client, sequence)) == [sequence], "a reconnect repeated the gap"


@IS_SHARED
def test_acks_of_undone_messages_and_of_their_gap_cover_no_later_message(environment, is_shared):
    client = start_reader(environment, is_shared)
    restore_cluster(environment)
    sequences = send_messages(environment, 2)
    environment.proxy.is_accepting = True
    assert_gap_and_messages(client, sequences)
    environment.node.stop_process(signal.SIGKILL)
    environment.node.start()
    for index in [*range(7), 8]:
        client.call("ack_message", index=index)
    wait_until(lambda: environment.get_cursor() > 0, "the acks")
    assert environment.get_cursor() == 1
    client.call("ack_message", index=7)
    client.call("close")
    assert environment.get_cursor() == sequences[-1]


@pytest.mark.parametrize(("early_count", "has_ack"), [(0, True), (5, True), (0, False), (1, False)])
def test_stored_cursor_of_a_lost_history_hides_no_message(environment, early_count, has_ack):
    start_reader(environment, False).call("close")
    client = environment.connect_client()
    client.call("subscribe", cursors={environment.group: 5})
    restore_cluster(environment)
    if has_ack:
        client.call("ack", group=environment.group, sequence=5)
    sequences = send_messages(environment, early_count)
    environment.proxy.is_accepting = True
    client.call("show", group=environment.group)
    assert_gap_and_messages(client, sequences + send_messages(environment, 6 - early_count))
    client.call("close")
    assert environment.get_cursor() == int(has_ack)


def leave_group(environment, client) -> None:
    """Returns once the library of `start_reader` has handled the `left_confirmed` of its group."""
    node, other_group = environment.node, f"{environment.group}-other"
    event_count = node.get_metric("stream_events_total")
    client.call("ack", group=environment.group, sequence=5)
    client.call("leave", group=environment.group)
    assert client.call("receive", count=1)[0]["type"] == "left"
    wait_until(lambda: node.get_metric("stream_events_total") >= event_count + 2, "the node to confirm the leave")
    client.call("create", group=other_group, members=[node.peer_id], open=False)
    assert client.call("receive", count=1)[0]["group"] == other_group


@IS_SHARED
def test_late_ack_after_an_undone_leave_skips_no_message(environment, is_shared: bool) -> None:
    client = start_reader(environment, is_shared)
    leave_group(environment, client)
    restore_cluster(environment)
    client.call("ack", group=environment.group, sequence=5)
    sequences = send_messages(environment, 5)
    environment.proxy.is_accepting = True
    assert_gap_and_messages(client, sequences, may_repeat_image=True)
    client.call("close")
    assert environment.get_cursor() == 1


@pytest.mark.parametrize("is_flushed", [False, True])
def test_late_ack_of_a_released_group_skips_no_message(environment, is_flushed: bool) -> None:
    client = start_reader(environment, True)
    client.call("ack", group=environment.group, sequence=5)
    # A node that stops in order asks for all groups.
    environment.node.stop_process(signal.SIGTERM)
    if is_flushed:
        environment.node.start()
        client.call("unsubscribe")
        client.call("subscribe", shared=True)
        # These commits follow that of the flush.
        for _ in range(2):
            get_result(client.start_send(environment.group, ""))
    restore_cluster(environment)
    client.call("ack", group=environment.group, sequence=5)
    sequences = send_messages(environment, 5)
    environment.proxy.is_accepting = True
    wait_until(lambda: environment.get_cursor() > 0, "the repeated ack")
    assert environment.get_cursor() == 1
    assert_gap_and_messages(client, sequences, may_repeat_image=True)
    client.call("ack", group=environment.group, sequence=sequences[-1])
    client.call("close")


def test_undone_leave_and_join_give_no_acknowledged_gap(environment) -> None:
    client, group, nodes = environment.connect_member(), environment.group, environment.cluster.storage_nodes
    restart_nodes(nodes, save_image)
    client.call("subscribe")
    send_messages(environment, 5)
    receive_events(client, 5)
    client.call("leave", group=group)
    send_messages(environment, 2)
    client.call("join", group=group)
    assert describe_sequences(client.call("receive", count=2)) == ["left", "joined"]
    client.call("ack_durably", group=group, sequence=5)
    wait_until(lambda: environment.get_cursor() == 7, "the ack of the join")
    for node in nodes:
        node.kill_process()
    restore_image(nodes[0].data_directory)
    shutil.rmtree(nodes[1].data_directory)
    for node in nodes[:2]:
        node.start_process()
    wait_until((nodes[0].data_directory / "addresses.json").exists, "the API of the restored node")
    nodes[0].force_recovery()
    notice, gap = client.call("receive", count=2)
    assert (notice["type"], gap["reason"]) == ("long_absence", "lost")


def test_purge_after_a_restore_gives_a_gap_of_the_new_messages(environment):
    client = start_reader(environment, False)
    client.call("ack", group=environment.group, sequence=5)
    restore_cluster(environment)
    sequences = send_messages(environment, 5)
    environment.node.call_route("POST", f"/v1/groups/{environment.group}/purge")
    environment.proxy.is_accepting = True
    events = receive_events(client, sequences[-1])
    assert (describe_sequences(events), events[1]["first_sequence"]) == (["lost", "purged"], sequences[0])


@pytest.mark.parametrize("is_subscribed", [False, True])
def test_durable_ack_that_is_in_flight_through_a_restore_covers_no_new_message(environment, is_subscribed):
    client = start_reader(environment, False)
    if not is_subscribed:
        client.call("unsubscribe")
    restore_cluster(environment)
    ack = client.start_call("ack_durably", group=environment.group, sequence=5)
    sequences = send_messages(environment, 5)
    environment.proxy.is_accepting = True
    get_result(ack)
    assert environment.get_cursor() == 1
    if not is_subscribed:
        client.call("subscribe")
    assert_gap_and_messages(client, sequences)


def test_membership_events_after_a_restore_arrive_although_the_lost_history_had_many(environment):
    client = start_reader(environment, False)
    for _ in range(20):
        client.call("leave", group=environment.group)
        client.call("join", group=environment.group)
    client.call("receive", count=40)
    restore_cluster(environment)
    environment.proxy.is_accepting = True
    for op in ("leave", "join"):
        client.call(op, group=environment.group)
    sequences = send_messages(environment, 5)
    assert describe_sequences(client.call("receive", count=2)) == ["left", "joined"]
    assert_gap_and_messages(client, sequences)


@IS_SHARED
def test_restarts_of_the_cluster_give_no_gap_and_lose_no_ack(environment, is_shared):
    client = start_reader(environment, is_shared)
    restart_nodes(environment.cluster.storage_nodes)
    environment.node.wait_until_ready()
    send_messages(environment, 2)
    assert describe_sequences(receive_events(client, 7)) == [6, 7]
    environment.proxy.is_accepting = False
    restart_nodes([*environment.cluster.storage_nodes, environment.node])
    send_messages(environment, 2)
    client.call("ack", group=environment.group, sequence=7)
    environment.proxy.is_accepting = True
    assert describe_sequences(receive_events(client, 9)) == [8, 9]
    wait_until(lambda: environment.get_cursor() == 7, "the ack")
