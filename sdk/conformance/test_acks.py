"""Every kind of ack counts toward a group's progress, and a shared group moves only after its holder's acks."""

import signal
import time
from contextlib import ExitStack, closing

import pytest

from conftest import Environment
from harness import DRIVER_COMMANDS, TIMEOUT, Proxy, get_error, get_result, start_host_cluster, wait_until
from test_consumers import receive_types, start_consumer
from test_scenarios import receive_sequences, send_messages


def start_workers(environment):
    """Returns a worker that has received its join, at index 0, and three messages, and a second worker."""
    first, second = environment.connect_member(), environment.connect_client()
    send_messages(first, environment.group, 3)
    first.call("subscribe", shared=True)
    assert receive_sequences(first, 3) == [1, 2, 3]
    second.call("subscribe", shared=True)
    return first, second


def ack_messages(client, *indexes):
    for index in indexes:
        client.call("ack_message", index=index)


def disconnect_clients(environment, client):
    """Returns once the node and `client` have noticed. No client reconnects until `proxy.is_accepting` is set."""
    environment.proxy.is_accepting = False
    environment.proxy.disconnect()
    wait_until(lambda: client.call("connection_state") == "connecting", "the client's disconnect")
    wait_until(lambda: environment.node.get_metric("stream_subscribers") == 0, "the node's disconnect")


def test_ack_message_continues_after_ack_durably(environment):
    client = start_consumer(environment, 3)
    client.call("ack_durably", group=environment.group, sequence=1)
    ack_messages(client, 2, 3)
    client.call("close")
    assert environment.get_cursor() == 3


@pytest.mark.parametrize("op", ["ack", "ack_durably"])
def test_ack_message_continues_after_an_ack_beyond_the_received_messages(environment, op):
    client, group = start_consumer(environment, 1), environment.group
    send_messages(client, group, 2)
    wait_until(lambda: environment.node.get_metric("stream_events_total") == 4, "the node to send all messages")
    client.call(op, group=group, sequence=2)
    assert receive_sequences(client, 2) == [2, 3]
    ack_messages(client, 2, 3)
    client.call("close")
    assert environment.get_cursor() == 3


@pytest.mark.parametrize("op", ["ack", "ack_durably"])
@pytest.mark.parametrize("read_count", [0, 2])
def test_ack_message_continues_after_skipped_messages_that_an_ack_covers(environment, op, read_count):
    client, group = environment.connect_member(), environment.group
    send_messages(client, group, 5)
    client.call("subscribe")
    wait_until(lambda: environment.node.get_metric("stream_events_total") == 6, "the node to send all events")
    if read_count:
        client.call("receive", count=read_count)
    client.call(op, group=group, sequence=3)
    wait_until(lambda: environment.get_cursor() == 3, "the ack")
    # This result follows that of the ack.
    client.call("show", group=group)
    assert client.call("receive", count=6 - read_count)[-1]["sequence"] == 5
    ack_messages(client, 4)
    client.call("close")
    assert environment.get_cursor() == 4


def test_ack_message_continues_after_an_ignored_acknowledged_gap(environment):
    client, group = environment.connect_member(), environment.group
    send_messages(client, group, 3)
    client.call("ack_durably", group=group, sequence=2)
    client.call("subscribe", cursors={group: 1})
    gap, message = client.call("receive", count=2)
    assert (gap["reason"], message["sequence"]) == ("acknowledged", 3)
    ack_messages(client, 1)
    client.call("close")
    assert environment.get_cursor() == 3


def test_ack_message_continues_after_an_earlier_handler_has_marked_a_replaced_message(environment):
    client, group = environment.connect_client(), environment.group
    client.call("create", group=group, members=[environment.node.peer_id], open=False, compact=True)

    def send_values(*keys):
        for key in keys:
            get_result(client.start_send(group, "value", key=key))

    send_values("a", "b")
    client.call("subscribe")
    assert receive_sequences(client, 2) == [1, 2]
    client.call("unsubscribe")
    send_values("b", "b")
    client.call("subscribe")
    events = []
    while not events or events[-1].get("sequence") != 4:
        events += client.call("receive", count=1)
    assert [event["sequence"] for event in events if event["type"] == "message"] == [1, 4]
    ack_messages(client, *range(2, 3 + len(events)))
    client.call("close")
    assert environment.get_cursor() == 4


def test_handlers_acknowledge_after_their_client_has_subscribed_again_with_a_cursor(environment):
    client = environment.connect_member()
    send_messages(client, environment.group, 4)
    client.call("subscribe")
    assert receive_sequences(client, 4) == [1, 2, 3, 4]
    for _ in range(2):
        client.call("unsubscribe")
        client.call("subscribe", cursors={environment.group: 4})
    ack_messages(client, 4, 2, 1)
    client.call("close")
    assert environment.get_cursor() == 2


@pytest.mark.parametrize(
    ("sequences", "expected_cursor"), [((1,), 2), ((1, 3), 3), ((1, 3, 4, 5), 5), ((5,), 0), ((5, 1, 4), 2)]
)
def test_earlier_handlers_stay_independent_after_the_next_subscription_delivers(
    environment, sequences: tuple[int, ...], expected_cursor: int
) -> None:
    client = environment.connect_member()
    send_messages(client, environment.group, 5)
    client.call("subscribe")
    assert receive_sequences(client, 4) == [1, 2, 3, 4]
    ack_messages(client, 2)
    client.call("unsubscribe")
    client.call("subscribe", cursors={environment.group: 4})
    assert client.call("receive", count=1)[0]["sequence"] == 5
    ack_messages(client, *sequences)
    client.call("close")
    assert environment.get_cursor() == expected_cursor


@pytest.mark.parametrize(("sequences", "expected_cursor"), [((2, 3), 0), ((3, 1), 1), ((3, 2, 1), 3)])
def test_handlers_of_several_earlier_subscriptions_stay_independent(
    environment, sequences: tuple[int, ...], expected_cursor: int
) -> None:
    client = environment.connect_member()
    send_messages(client, environment.group, 3)
    client.call("subscribe")
    assert receive_sequences(client, 1) == [1]
    for cursor in (1, 2):
        client.call("unsubscribe")
        client.call("subscribe", cursors={environment.group: cursor})
        assert client.call("receive", count=1)[0]["sequence"] == cursor + 1
    ack_messages(client, *sequences)
    client.call("close")
    assert environment.get_cursor() == expected_cursor


@pytest.mark.parametrize(("last_indexes", "expected_cursor"), [((), 3), ((4,), 5)])
def test_handlers_stay_independent_of_a_cursor_after_a_partial_repeat(
    environment, last_indexes: tuple[int, ...], expected_cursor: int
) -> None:
    client = environment.connect_member()
    send_messages(client, environment.group, 5)
    client.call("subscribe")
    assert receive_sequences(client, 4) == [1, 2, 3, 4]
    ack_messages(client, 3)
    client.call("subscribe", takeover=True)
    assert client.call("receive", count=1)[0]["sequence"] == 1
    ack_messages(client, 1, 2)
    client.call("subscribe", cursors={environment.group: 4}, takeover=True)
    assert client.call("receive", count=1)[0]["sequence"] == 5
    ack_messages(client, 6, *last_indexes)
    client.call("close")
    assert environment.get_cursor() == expected_cursor


@pytest.mark.parametrize("op", ["ack", "ack_durably", "ack_message"])
def test_cursor_covers_the_messages_that_were_not_delivered_or_have_an_ack(environment, op: str) -> None:
    client, group = environment.connect_member(), environment.group
    send_messages(client, group, 5)
    client.call("subscribe")
    assert receive_sequences(client, 1) == [1]
    client.call("subscribe", cursors={group: 4}, takeover=True)
    client.call(op, **{"index": 1} if op == "ack_message" else {"group": group, "sequence": 4})
    assert client.call("receive", count=1)[0]["sequence"] == 5
    ack_messages(client, 2)
    client.call("close")
    assert environment.get_cursor() == 5


def test_cursor_of_the_processed_messages_repeats_those_of_running_handlers(environment) -> None:
    client, group = environment.connect_member(), environment.group
    send_messages(client, group, 5)
    client.call("subscribe")
    assert receive_sequences(client, 4) == [1, 2, 3, 4]
    ack_messages(client, 1, 2)
    client.call("subscribe", cursors={group: 2}, takeover=True)
    assert [event["sequence"] for event in client.call("receive", count=3)] == [3, 4, 5]
    # The handlers of the first delivery of 3, and of 5
    ack_messages(client, 3, 7)
    client.call("close")
    assert environment.get_cursor() == 3


@pytest.mark.parametrize("cursors", [None, 0, 3])
@pytest.mark.parametrize("op", ["ack", "ack_durably", "ack_message"])
def test_ack_passes_no_message_that_only_an_earlier_cursor_has_skipped(environment, op, cursors):
    client, group = environment.connect_member(), environment.group
    send_messages(client, group, 10)
    client.call("subscribe", cursors={group: 8})
    assert receive_sequences(client, 1) == [9]
    client.call("unsubscribe")
    client.call("subscribe", cursors={} if cursors is None else {group: cursors})
    sequence = (cursors or 0) + 1
    events = client.call("receive", count=1 if cursors else 2)
    assert events[-1]["sequence"] == sequence
    client.call(op, **{"index": len(events)} if op == "ack_message" else {"group": group, "sequence": sequence})
    ack_messages(client, 0)
    client.call("close")
    assert environment.get_cursor() == sequence


@pytest.mark.parametrize(("prefix", "expected_cursor"), [("", 0), ("other-", 9)])
def test_rewind_holds_back_an_ack_before_its_first_message_is_read(environment, prefix, expected_cursor):
    client, group = environment.connect_member(), environment.group
    send_messages(client, group, 10)
    client.call("subscribe", cursors={group: 8})
    assert receive_sequences(client, 1) == [9]
    client.call("unsubscribe")
    client.call("subscribe", **{"prefix": prefix} if prefix else {"cursors": {group: 0}})
    ack_messages(client, 0)
    client.call("close")
    assert environment.get_cursor() == expected_cursor


def test_cursor_counts_only_once_the_next_message_is_acknowledged(environment):
    client, group = start_consumer(environment, 1), environment.group
    send_messages(client, group, 4)
    client.call("subscribe", cursors={group: 4}, takeover=True)
    assert receive_sequences(client, 1) == [5]
    ack_messages(client, 1)
    client.call("close")
    assert environment.get_cursor() == 1


@pytest.mark.parametrize(
    ("indexes", "expected_types"),
    [
        ((1, 4), ["joined", "message", "left", "joined", "message"]),
        ((0, 1, 4), ["left", "joined", "message"]),
        ((0, 1, 3, 4), ["left", "joined", "message"]),
        ((4, 2, 1, 0), ["joined", "message"]),
        ((4, 3, 2, 1, 0), []),
    ],
)
def test_ack_passes_no_unprocessed_membership_event(environment, indexes, expected_types):
    client, group = environment.connect_member(acks_membership_events=False), environment.group
    for op in ("leave", "join"):
        send_messages(client, group, 1)
        client.call(op, group=group)
    send_messages(client, group, 1)
    client.call("subscribe")
    assert receive_types(client, 5) == ["joined", "message", "left", "joined", "message"]
    ack_messages(client, *indexes)
    client.call("close")
    successor = environment.connect_client()
    successor.call("leave", group=group)
    successor.call("subscribe")
    types = receive_types(successor, 1)
    while types.count("left") <= expected_types.count("left") and len(types) <= len(expected_types):
        types += receive_types(successor, 1)
    assert types == [*expected_types, "left"]


@pytest.mark.parametrize("op", ["send", "receipts"])
def test_later_call_waits_for_ack_durably(environment, op):
    client, group = environment.connect_client(), environment.group
    # A message counts as its payload plus 32 bytes.
    environment.node.create_group(group, [environment.node], max_bytes=3 * 33)
    for _ in range(3):
        get_result(client.start_send(group, "x"))
    with environment.proxy.request_lock:
        ack = client.start_call("ack_durably", group=group, sequence=3)
        call = client.start_send(group, "x") if op == "send" else client.start_call(op, group=group, sequence=3)
        client.call("connection_state")
    get_result(ack)
    result = get_result(call)
    assert result == 4 if op == "send" else result["pending"] == []


def test_ack_durably_lets_a_shared_group_move(environment):
    first, second = environment.connect_client(), environment.connect_client()
    groups = [environment.group, f"{environment.group}-other"]
    for group in groups:
        first.call("create", group=group, members=[environment.node.peer_id], open=False)
        send_messages(first, group, 1)
    first.call("subscribe", shared=True)
    receive_sequences(first, 2)
    for group in groups:
        first.call("ack_durably", group=group, sequence=1)
    second.call("subscribe", shared=True)
    for group in groups:
        send_messages(first, group, 1)
    # Without a release, the group would move after 60 s.
    assert second.start_call("receive", count=1).result(45)["result"][0]["sequence"] == 2


@pytest.mark.parametrize("op", ["unsubscribe", "close"])
def test_closed_shared_subscription_keeps_its_groups_until_its_handlers_finish(environment, op):
    first, second = start_workers(environment)
    first.start_call(op)
    first.call("connection_state")
    send_messages(second, environment.group, 1)
    ack_messages(first, 3, 1, 2)
    assert receive_sequences(second, 1) == [4]
    first.call("close")
    assert environment.get_cursor() == 3


@pytest.mark.parametrize("round_count", [1, 2])
def test_next_shared_subscription_of_a_client_waits_for_its_running_handlers(environment, round_count):
    first, second = start_workers(environment)
    for _ in range(round_count):
        first.call("unsubscribe")
        first.call("subscribe", shared=True)
    send_messages(second, environment.group, 1)
    ack_messages(first, 3, 1, 2)
    first.call("close")
    assert receive_sequences(second, 1) == [4]


@pytest.mark.parametrize("language", ["python", "typescript"])
def test_shared_takeover_by_the_same_client_waits_for_its_running_handlers(create_environment, language):
    """The Rust client's `subscribe_shared` has no `takeover`."""
    environment = create_environment(DRIVER_COMMANDS[language])
    first, second = start_workers(environment)
    first.call("subscribe", shared=True, takeover=True)
    send_messages(second, environment.group, 1)
    ack_messages(first, 3, 1, 2)
    first.call("close")
    assert receive_sequences(second, 1) == [4]


def test_unacknowledged_message_returns_to_a_worker_that_keeps_subscribing_again(environments):
    """All clients run at once, because the handlers' timeout is 60 s."""
    workers = {environment: environment.connect_member() for environment in environments}
    for environment, worker in workers.items():
        send_messages(worker, environment.group, 1)
        worker.call("subscribe", shared=True)
        assert receive_sequences(worker, 1) == [1]
    deadline, stalled_environments = time.monotonic() + 60 + TIMEOUT, environments
    while stalled_environments:
        assert time.monotonic() < deadline, [environment.driver_command for environment in stalled_environments]
        for environment in stalled_environments:
            workers[environment].call("unsubscribe")
            workers[environment].call("subscribe", shared=True)
        time.sleep(1)
        # The first two events were the `joined` and the message.
        stalled_environments = [
            environment for environment in environments if environment.node.get_metric("stream_events_total") == 2
        ]
    assert [receive_sequences(worker, 1) for worker in workers.values()] == [[1]] * len(workers)


def test_next_shared_subscription_of_a_client_resumes_after_its_running_handlers(environment):
    first, second = start_workers(environment)
    second.call("close")
    first.call("unsubscribe")
    first.call("subscribe", shared=True)
    send_messages(first, environment.group, 1)
    ack_messages(first, 3, 1, 2)
    # Without a release, the group would resume after 60 s.
    assert first.start_call("receive", count=1).result(45)["result"][0]["sequence"] == 4


@pytest.mark.parametrize("message_count", [0, 1])
def test_shared_group_moves_after_the_ack_of_its_joined_or_of_a_later_message(environment, message_count):
    first, second = environment.connect_member(acks_membership_events=False), environment.connect_client()
    send_messages(first, environment.group, message_count)
    first.call("subscribe", shared=True)
    first.call("receive", count=1 + message_count)
    second.call("subscribe", shared=True)
    first.call("unsubscribe")
    send_messages(first, environment.group, 1)
    received = second.start_call("receive", count=1)
    time.sleep(0.5)
    assert not received.done(), "the group has moved while its `joined` was unprocessed"
    if message_count:
        first.call("ack", group=environment.group, sequence=message_count)
    else:
        ack_messages(first, 0)
    assert received.result(45)["result"][0].get("sequence") == message_count + 1


def test_orderly_stop_of_the_node_saves_the_acks_of_shared_workers(environment):
    first, _second = start_workers(environment)
    ack_messages(first, 1, 2, 3)
    environment.node.stop_process(signal.SIGTERM)
    members = environment.cluster.storage_nodes[0].get_json(f"/v1/groups/{environment.group}/members")["members"]
    assert members[0]["cursor"] == 3


def test_acks_of_a_worker_are_saved_after_its_group_has_moved(environment):
    first, second = start_workers(environment)
    second.call("close")
    environment.proxy.is_accepting = False
    environment.proxy.disconnect()
    ack_messages(first, 1, 2, 3)
    third = environment.start_driver()
    get_result(third.start_connect(data_directory=str(environment.node.data_directory)))
    third.call("subscribe", shared=True)
    assert receive_sequences(third, 1) == [1]
    environment.proxy.is_accepting = True
    first.call("close")
    assert environment.get_cursor() == 3


def test_closing_worker_keeps_its_groups_through_a_reconnect(environment):
    first, second = start_workers(environment)
    closing = first.start_call("close")
    first.call("connection_state")
    environment.proxy.is_accepting = False
    environment.proxy.disconnect()
    wait_until(lambda: environment.node.get_metric("stream_subscribers") == 0, "the disconnect")
    environment.proxy.is_accepting = True
    wait_until(lambda: closing.done() or environment.node.get_metric("stream_subscribers") == 2, "the reconnect")
    assert not closing.done()
    ack_messages(first, 1, 2, 3)
    get_result(closing)
    send_messages(second, environment.group, 1)
    assert receive_sequences(second, 1) == [4]


def test_worker_that_closes_while_disconnected_waits_for_its_handlers(environment):
    first, second = start_workers(environment)
    disconnect_clients(environment, first)
    closing = first.start_call("close")
    first.call("connection_state")
    environment.proxy.is_accepting = True
    wait_until(lambda: closing.done() or environment.node.get_metric("stream_subscribers") == 2, "the reconnect")
    assert not closing.done()
    ack_messages(first, 1, 2, 3)
    get_result(closing)
    send_messages(second, environment.group, 1)
    assert receive_sequences(second, 1) == [4]


@pytest.mark.parametrize("subscribes_offline", [False, True])
def test_next_shared_subscription_waits_for_running_handlers_through_a_reconnect(environment, subscribes_offline):
    client, other_group = environment.connect_member(), f"{environment.group}-other"
    send_messages(client, environment.group, 3)
    client.call("subscribe", shared=True)
    assert receive_sequences(client, 3) == [1, 2, 3]
    if subscribes_offline:
        disconnect_clients(environment, client)
    client.call("unsubscribe")
    subscribing = client.start_call("subscribe", shared=True)
    if not subscribes_offline:
        get_result(subscribing)
        disconnect_clients(environment, client)
    environment.proxy.is_accepting = True
    get_result(subscribing)
    # It exceeds the time for which the node keeps the groups of a disconnected subscriber.
    time.sleep(3)
    client.call("create", group=other_group, members=[environment.node.peer_id], open=False)
    assert client.call("receive", count=1)[0]["group"] == other_group
    ack_messages(client, 1, 2, 3)
    send_messages(client, environment.group, 1)
    assert client.start_call("receive", count=1).result(45)["result"][0]["sequence"] == 4


@pytest.mark.parametrize("op", ["unsubscribe", "close"])
def test_closing_worker_keeps_only_the_groups_of_its_running_handlers(environment, op):
    first, second = environment.connect_member(), environment.connect_client()
    groups = [f"{environment.group}-{index}" for index in range(6)]
    send_messages(first, environment.group, 1)
    for group in groups[:3]:
        first.call("create", group=group, members=[environment.node.peer_id], open=False)
    first.call("subscribe", shared=True)
    first.call("receive", count=5)
    first.start_call(op)
    first.call("connection_state")
    second.call("subscribe", shared=True)
    for group in groups[3:]:
        second.call("create", group=group, members=[environment.node.peer_id], open=False)
    for group in [environment.group, *groups]:
        send_messages(second, group, 1)
    # The first worker's handler has 60 s.
    events = second.start_call("receive", count=9).result(45)["result"]
    assert sorted(event["group"] for event in events if event["type"] == "message") == groups


def test_acks_that_no_shard_could_save_outlast_an_orderly_restart_without_their_worker(tmp_path):
    """All clients run at once, because each node waits 7 s for its shard."""
    with start_host_cluster(tmp_path, 1) as cluster, ExitStack() as exit_stack:
        environments = [Environment(cluster, command, exit_stack) for command in DRIVER_COMMANDS.values()]
        workers = [start_workers(environment) for environment in environments]
        cluster.storage_nodes[0].stop_process(signal.SIGTERM)
        for environment, (first, _) in zip(environments, workers, strict=True):
            ack_messages(first, 1, 2, 3)
            environment.node.process.send_signal(signal.SIGTERM)
        for environment, (first, _) in zip(environments, workers, strict=True):
            environment.node.process.wait(TIMEOUT)
            first.kill()
        cluster.storage_nodes[0].start()
        for environment, (_, second) in zip(environments, workers, strict=True):
            environment.node.start()
            send_messages(second, environment.group, 1)
            assert receive_sequences(second, 1) == [4]


def test_close_saves_a_durable_ack_that_has_timed_out(tmp_path):
    """All clients run at once, because each waits for two timeouts."""
    with start_host_cluster(tmp_path, 1) as cluster, ExitStack() as exit_stack:
        environments = [Environment(cluster, command, exit_stack) for command in DRIVER_COMMANDS.values()]
        clients = {environment.group: environment.connect_member(timeout_ms=5000) for environment in environments}
        for group, client in clients.items():
            send_messages(client, group, 2)
            client.call("subscribe")
            assert receive_sequences(client, 1) == [1]
        cluster.storage_nodes[0].pause_process()
        # A node holds back the calls for a shard that has left one unanswered, and refuses them at their timeout.
        for op, fields in [("join", {}), ("ack_durably", {"sequence": 2})]:
            for call in [client.start_call(op, group=group, **fields) for group, client in clients.items()]:
                assert get_error(call)[1] == "unavailable"
        cluster.storage_nodes[0].process.send_signal(signal.SIGCONT)
        for environment, (group, client) in zip(environments, clients.items(), strict=True):
            environment.node.get_json(f"/v1/groups/{group}?timeout_ms=50000")
            client.call("ack", group=group, sequence=1)
            client.call("close")
            assert environment.get_cursor() == 2


def has_masked_text(frames: bytes, text: bytes) -> bool:
    """Returns whether a WebSocket frame contains `text`. The XOR of bytes at a distance of 4 cancels the mask."""

    def cancel_mask(data: bytes) -> bytes:
        return bytes(first ^ second for first, second in zip(data, data[4:], strict=False))

    return cancel_mask(text) in cancel_mask(frames)


def test_unanswered_ack_requests_do_not_hold_back_later_ones(environment):
    client = environment.connect_member()
    environment.proxy.drop_silently()
    environment.proxy.is_accepting = False
    for call in [client.start_call("ack", group=f"silent-{index}", sequence=1) for index in range(1100)]:
        get_result(call)
    client.call("ack", group="the-group-of-a-healthy-shard", sequence=1)
    wait_until(lambda: has_masked_text(bytes(environment.proxy.request_bytes), b"of-a-healthy-shard"), "the last ack")


def test_close_does_not_wait_for_an_unsaved_ack_of_another_client(tmp_path):
    with start_host_cluster(tmp_path, 1) as cluster, ExitStack() as exit_stack:
        environments = [Environment(cluster, command, exit_stack) for command in DRIVER_COMMANDS.values()]
        pairs = [(environment.connect_member(), environment.connect_client()) for environment in environments]
        for environment, (client, other_client) in zip(environments, pairs, strict=True):
            other_group = f"other-{environment.group}"
            send_messages(client, environment.group, 1)
            client.call("subscribe")
            assert receive_sequences(client, 1) == [1]
            client.call("ack_durably", group=environment.group, sequence=1)
            other_client.call("subscribe", takeover=True)
            other_client.call("create", group=other_group, members=[environment.node.peer_id], open=False)
            send_messages(other_client, other_group, 1)
            assert receive_sequences(other_client, 1) == [1]
        cluster.storage_nodes[0].pause_process()
        for client, other_client in pairs:
            ack_messages(other_client, 1)
            # The ack precedes this request.
            other_client.call("status")
            client.call("close")
        cluster.storage_nodes[0].process.send_signal(signal.SIGCONT)


def test_closed_subscription_that_was_taken_over_does_not_subscribe_again(environment):
    first, second = start_workers(environment)
    first.call("unsubscribe")
    first.call("show", group=environment.group)
    second.call("unsubscribe")
    second.call("subscribe", takeover=True)
    # This result follows the error `taken_over`.
    first.call("show", group=environment.group)
    second.call("close")
    disconnect_clients(environment, first)
    environment.proxy.is_accepting = True
    first.call("show", group=environment.group)
    environment.connect_client().call("subscribe")


@pytest.mark.parametrize(("is_closed", "takeover"), [(False, True), (True, True), (False, False)])
def test_subscriber_that_has_missed_a_takeover_does_not_end_its_successor(environment, is_closed, takeover):
    first, successor = environment.connect_member(), environment.start_driver()
    send_messages(first, environment.group, 1)
    first.call("subscribe", shared=is_closed, takeover=True)
    assert receive_sequences(first, 1) == [1]
    if is_closed:
        first.call("unsubscribe")
    disconnect_clients(environment, first)
    with closing(Proxy(environment.node)) as successor_proxy:
        get_result(successor.start_connect(address=successor_proxy.address, token=environment.node.read_token()))
        successor.call("subscribe", takeover=takeover)
        assert receive_sequences(successor, 1) == [1]
        successor_proxy.is_accepting = False
        environment.node.kill_process()
        environment.node.start()
        environment.proxy.is_accepting = True
        wait_until(lambda: environment.node.get_metric("stream_subscribers") == 1, "the first subscriber's return")
        successor_proxy.is_accepting = True
        send_messages(successor, environment.group, 1)
        assert receive_sequences(successor, 1) == [2]


def test_ack_of_a_left_behind_a_running_handler_outlasts_a_restart(environment):
    first, second = start_workers(environment)
    second.call("close")
    first.call("leave", group=environment.group)
    assert first.call("receive", count=1)[0]["type"] == "left"
    first.call("unsubscribe")
    # This result follows that of the flush of the acks.
    first.call("show", group=environment.group)
    environment.node.kill_process()
    environment.node.start()
    ack_messages(first, 1, 2, 3)
    first.call("close")
    successor = environment.connect_client()
    successor.call("join", group=environment.group)
    successor.call("subscribe")
    assert successor.call("receive", count=1)[0]["type"] == "joined"


def test_gap_after_a_reconnect_omits_the_messages_of_running_handlers(environment):
    first, second = start_workers(environment)
    second.call("close")
    disconnect_clients(environment, first)
    environment.node.run_command("send", environment.group, "unread")
    environment.node.run_command("group", "purge", environment.group)
    environment.node.kill_process()
    environment.node.start()
    environment.proxy.is_accepting = True
    [gap] = first.call("receive", count=1)
    assert (gap["first_sequence"], gap["last_sequence"]) == (4, 4)


@pytest.mark.parametrize("mode", ["shared", "takeover"])
def test_late_subscribe_of_an_abandoned_connection_displaces_nothing(environment, mode):
    client, proxy = environment.connect_member(), environment.proxy
    proxy.drop_silently()
    offset = len(proxy.request_bytes)
    subscribing = client.start_call("subscribe", **{mode: True})
    wait_until(lambda: len(proxy.request_bytes) > offset, "the subscribe command")
    late_bytes, abandoned_socket = proxy.request_bytes[offset:], proxy.abandon_connection()
    get_result(subscribing)
    assert client.call("receive", count=1)[0]["type"] == "joined"
    response_byte_count = proxy.response_byte_count
    abandoned_socket.sendall(late_bytes)
    wait_until(lambda: proxy.response_byte_count > response_byte_count, "the node's answer")
    send_messages(client, environment.group, 1)
    assert receive_sequences(client, 1) == [1]
