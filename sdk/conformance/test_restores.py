"""A client that runs through a restore gets each later event or a gap, and one that runs through a restart no gap."""

import shutil
import signal

import pytest

from cluster import Cluster, wait_until
from driver import get_error, get_result

IS_SHARED = pytest.mark.parametrize("is_shared", [False, True])


@pytest.fixture
def cluster(tmp_path):
    with Cluster(tmp_path, 3) as cluster:
        yield cluster


def restart_nodes(nodes, change_directory=lambda _path: None):
    for node in nodes:
        node.stop()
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
    for _ in range(count):
        environment.node.call_route("POST", f"/v1/groups/{environment.group}/messages?timeout_ms=50000", b"")


def receive_events(client, last_sequence):
    """Returns the events up to the message or the gap that ends at `last_sequence`."""
    events = []
    while not events or events[-1]["type"] == "left" or get_last_sequence(events[-1]) < last_sequence:
        events += client.call("receive", count=1)
    return events


def get_last_sequence(event):
    return event.get("sequence", event.get("last_sequence", 0))


def describe_sequences(events):
    """Returns each message's sequence, and a gap's reason for each of its sequences."""
    descriptions = []
    for event in events:
        if event["type"] == "gap":
            descriptions += [event["reason"]] * (event["last_sequence"] - event["first_sequence"] + 1)
        else:
            descriptions.append(event.get("sequence", event["type"]))
    return descriptions


def start_reader(environment, is_shared):
    """Returns a client that has read the messages 1 to 5. The images of all nodes, its own too, have only the first."""
    client = environment.connect_member()
    send_messages(environment, 1)
    restart_nodes([*environment.cluster.nodes, environment.node], save_image)
    client.call("subscribe", shared=is_shared)
    send_messages(environment, 4)
    assert describe_sequences(receive_events(client, 5)) == ["joined", 1, 2, 3, 4, 5]
    return client


def restore_cluster(environment):
    """Leaves the client disconnected."""
    environment.proxy.is_accepting = False
    restart_nodes([*environment.cluster.nodes, environment.node], restore_image)


@IS_SHARED
def test_reused_sequences_are_a_gap_although_another_subscriber_was_given_them(environment, is_shared):
    client = start_reader(environment, is_shared)
    client.call("ack", group=environment.group, sequence=5)
    restore_cluster(environment)
    send_messages(environment, 5)
    other_client = environment.start_driver()
    get_result(other_client.start_connect(address=environment.node.addresses["api"], token=environment.node.token))
    other_client.call("subscribe")
    assert describe_sequences(receive_events(other_client, 6)) == ["joined", 1, 2, 3, 4, 5, 6]
    other_client.call("close")
    environment.proxy.is_accepting = True
    assert describe_sequences(receive_events(client, 6)) == [*["lost"] * 4, 6]
    wait_until(lambda: environment.get_cursor() > 0, "the ack of the restored message")
    assert environment.get_cursor() == 1
    environment.proxy.disconnect()
    send_messages(environment, 1)
    assert describe_sequences(receive_events(client, 7)) == [7], "a reconnect repeated the unacknowledged gap"


@IS_SHARED
def test_ack_of_a_lost_history_covers_no_later_event(environment, is_shared):
    client = start_reader(environment, is_shared)
    client.call("ack", group=environment.group, sequence=5)
    restore_cluster(environment)
    send_messages(environment, 1)
    environment.proxy.is_accepting = True
    assert describe_sequences(receive_events(client, 2)) == ["lost"]
    # The next process has no record of the reused sequences.
    environment.node.stop(signal.SIGKILL)
    environment.node.start()
    send_messages(environment, 1)
    assert set(describe_sequences(receive_events(client, 3))) == {"lost"}
    client.call("ack_message", index=6)
    wait_until(lambda: environment.get_cursor() >= 2, "the ack of the first gap")
    assert environment.get_cursor() == 2, "an unprocessed gap was acknowledged"


def test_cursor_of_an_idle_group_gives_a_gap_after_a_restore_and_none_after_a_restart(environment):
    start_reader(environment, False).call("close")
    client = environment.connect_client()
    client.call("subscribe", cursors={environment.group: 5})
    restart_nodes([*environment.cluster.nodes, environment.node])
    client.call("show", group=environment.group)
    restore_cluster(environment)
    send_messages(environment, 5)
    environment.proxy.is_accepting = True
    events = receive_events(client, 6)
    assert describe_sequences(events) == [*["lost"] * 4, 6]
    for index in range(len(events)):
        client.call("ack_message", index=index)
    wait_until(lambda: environment.get_cursor() == 6, "the acks")


@pytest.mark.parametrize(("early_count", "has_ack"), [(1, True), (5, True), (1, False)])
def test_confirmed_cursor_and_its_ack_count_as_read_in_a_lost_history(environment, early_count, has_ack):
    start_reader(environment, False).call("close")
    client = environment.connect_client()
    client.call("subscribe", cursors={environment.group: 5})
    # The node's confirmation precedes this answer.
    client.call("show", group=environment.group)
    restore_cluster(environment)
    if has_ack:
        client.call("ack", group=environment.group, sequence=5)
    send_messages(environment, early_count)
    environment.proxy.is_accepting = True
    events = receive_events(client, 2)
    send_messages(environment, 5 - early_count)
    assert describe_sequences(events + receive_events(client, 6)) == [*["lost"] * 4, 6]


def test_ack_of_a_confirmed_cursor_names_its_history_despite_earlier_handlers(environment) -> None:
    client = start_reader(environment, False)
    client.call("unsubscribe")
    send_messages(environment, 1)
    client.call("subscribe", cursors={environment.group: 6})
    # The node's confirmation precedes this answer.
    client.call("show", group=environment.group)
    restore_cluster(environment)
    client.call("ack", group=environment.group, sequence=6)
    send_messages(environment, 6)
    environment.proxy.is_accepting = True
    assert describe_sequences(receive_events(client, 7)) == [*["lost"] * 5, 7]
    client.call("close")
    assert environment.get_cursor() == 1


def test_reconnect_repeats_no_part_of_an_unacknowledged_gap(environment) -> None:
    client = start_reader(environment, False)
    restore_cluster(environment)
    send_messages(environment, 2)
    environment.proxy.is_accepting = True
    events = receive_events(client, 3)
    for last_sequence in (5, 7):
        environment.proxy.disconnect()
        send_messages(environment, 2)
        events += receive_events(client, last_sequence)
    assert describe_sequences(events) == [*["lost"] * 4, 6, 7]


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
def test_undone_leave_repeats_no_message_and_a_late_ack_skips_none(environment, is_shared: bool) -> None:
    client = start_reader(environment, is_shared)
    leave_group(environment, client)
    restore_cluster(environment)
    client.call("ack", group=environment.group, sequence=5)
    send_messages(environment, 5)
    environment.proxy.is_accepting = True
    events = [event for event in receive_events(client, 6) if event["type"] != "long_absence"]
    assert describe_sequences(events) == [*["lost"] * 4, 6]
    wait_until(lambda: environment.get_cursor() > 0, "the repeated ack")
    assert environment.get_cursor() == 1


@pytest.mark.parametrize("is_flushed", [False, True])
def test_late_ack_of_a_released_group_skips_no_message(environment, is_flushed: bool) -> None:
    client = start_reader(environment, True)
    client.call("ack", group=environment.group, sequence=5)
    # A node that stops in order asks for all groups.
    environment.node.stop(signal.SIGTERM)
    if is_flushed:
        environment.node.start()
        client.call("unsubscribe")
        client.call("subscribe", shared=True)
        # These commits follow that of the flush.
        for _ in range(2):
            get_result(client.start_send(environment.group, ""))
    restore_cluster(environment)
    client.call("ack", group=environment.group, sequence=5)
    send_messages(environment, 5)
    environment.proxy.is_accepting = True
    wait_until(lambda: environment.get_cursor() > 0, "the repeated ack")
    assert environment.get_cursor() == 1
    assert describe_sequences(receive_events(client, 6)) == [*["lost"] * 4, 6]
    client.call("ack", group=environment.group, sequence=6)
    client.call("close")


def test_undone_leave_and_join_give_no_acknowledged_gap(environment) -> None:
    client, group, nodes = environment.connect_member(), environment.group, environment.cluster.nodes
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
        node.stop()
    # Without a quorum, the shard skips before it first serves, so its fork point is above the client's position.
    restore_image(nodes[0].data_directory)
    shutil.rmtree(nodes[1].data_directory)
    for node in nodes[:2]:
        node.start_process()
    wait_until((nodes[0].data_directory / "addresses.json").exists, "the API of the restored node")
    nodes[0].run_command("cluster", "recover", "--accept-data-loss")
    (gap,) = client.call("receive", count=1)
    assert gap["reason"] == "lost"


def test_gap_of_a_purge_includes_the_reused_sequences(environment):
    client = start_reader(environment, False)
    client.call("ack", group=environment.group, sequence=5)
    restore_cluster(environment)
    send_messages(environment, 5)
    environment.node.call_route("POST", f"/v1/groups/{environment.group}/purge")
    environment.proxy.is_accepting = True
    assert describe_sequences(receive_events(client, 6)) == ["purged"] * 5


def test_durable_ack_that_is_in_flight_through_a_restore_is_refused(environment):
    client = start_reader(environment, False)
    # An open subscription could be given the gap first, after which the ack is valid.
    client.call("unsubscribe")
    restore_cluster(environment)
    ack = client.start_call("ack_durably", group=environment.group, sequence=5)
    send_messages(environment, 5)
    environment.proxy.is_accepting = True
    assert get_error(ack) == ("refused", "invalid_request")
    client.call("subscribe")
    assert describe_sequences(receive_events(client, 6)) == [*["lost"] * 4, 6]


def test_durable_ack_that_is_in_flight_through_a_restore_hides_no_gap(environment):
    client = start_reader(environment, False)
    restore_cluster(environment)
    ack = client.start_call("ack_durably", group=environment.group, sequence=5)
    send_messages(environment, 5)
    environment.proxy.is_accepting = True
    wait_until(ack.done, "the result of the ack")
    assert describe_sequences(receive_events(client, 6)) == [*["lost"] * 4, 6]


def test_durable_ack_that_is_in_flight_through_a_recovery_gets_its_result(environment):
    client = start_reader(environment, False)
    client.call("unsubscribe")
    restore_cluster(environment)
    acks = [client.start_call("ack_durably", group=environment.group, sequence=sequence) for sequence in (1, 5)]
    send_messages(environment, 5)
    environment.cluster.nodes[0].run_command("cluster", "recover", "--accept-data-loss")
    send_messages(environment, 1)
    environment.proxy.is_accepting = True
    get_result(acks[0])
    assert get_error(acks[1]) == ("refused", "invalid_request")
    client.call("close")
    assert environment.get_cursor() == 1


def has_masked_text(frames: bytes, text: bytes) -> bool:
    """Returns whether a WebSocket frame contains `text`. The XOR of bytes at a distance of 4 cancels the mask."""

    def cancel_mask(data: bytes) -> bytes:
        return bytes(first ^ second for first, second in zip(data, data[4:], strict=False))

    return cancel_mask(text) in cancel_mask(frames)


def test_ack_that_completes_a_release_names_its_history(environment):
    client = start_reader(environment, True)
    client.call("unsubscribe")
    for _ in range(2):
        # The node's `release` precedes these answers.
        client.call("show", group=environment.group)
    environment.proxy.drop_silently()
    environment.proxy.request_bytes.clear()
    client.call("ack", group=environment.group, sequence=5)
    wait_until(lambda: has_masked_text(bytes(environment.proxy.request_bytes), environment.group.encode()), "the ack")
    restore_cluster(environment)
    environment.proxy.disconnect()
    send_messages(environment, 5)
    environment.proxy.is_accepting = True
    wait_until(lambda: environment.get_cursor() > 0, "the repeated ack")
    assert environment.get_cursor() == 1


def test_membership_events_arrive_although_a_lost_history_had_their_ids(environment):
    client = start_reader(environment, False)
    for _ in range(20):
        client.call("leave", group=environment.group)
        client.call("join", group=environment.group)
    client.call("receive", count=40)
    restore_cluster(environment)
    environment.proxy.is_accepting = True
    for op in ("leave", "join"):
        client.call(op, group=environment.group)
    send_messages(environment, 5)
    assert describe_sequences(receive_events(client, 6)) == ["left", "joined", *["lost"] * 4, 6]


@IS_SHARED
def test_restarts_of_the_cluster_give_no_gap_and_lose_no_ack(environment, is_shared):
    client = start_reader(environment, is_shared)
    # The client's connection outlasts the history for which it was opened.
    restart_nodes(environment.cluster.nodes)
    environment.node.wait_until_ready()
    send_messages(environment, 2)
    assert describe_sequences(receive_events(client, 7)) == [6, 7]
    environment.proxy.is_accepting = False
    restart_nodes([*environment.cluster.nodes, environment.node])
    send_messages(environment, 2)
    client.call("ack", group=environment.group, sequence=7)
    environment.proxy.is_accepting = True
    assert describe_sequences(receive_events(client, 9)) == [8, 9]
    wait_until(lambda: environment.get_cursor() == 7, "the ack")
