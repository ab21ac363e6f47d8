"""The ordinary ways to write a consumer lose no message, membership event or ack, or else raise an error."""

import signal

import pytest

from harness import get_error, get_result, wait_until
from test_scenarios import receive_sequences, send_messages


def start_consumer(environment, message_count, **limits):
    """Returns a client that has received its join, at index 0, and `message_count` messages."""
    client = environment.connect_member(**limits)
    send_messages(client, environment.group, message_count)
    client.call("subscribe")
    assert receive_sequences(client, message_count) == list(range(1, message_count + 1))
    return client


def receive_types(client, count):
    return [event["type"] for event in client.call("receive", count=count)]


def test_ack_message_advances_only_over_processed_messages(environment):
    client = start_consumer(environment, 6)
    for index in (4, 3, 1, 6):
        client.call("ack_message", index=index)
    client.call("close")
    assert environment.get_cursor() == 1, "an unprocessed message was acknowledged"

    client = environment.connect_client()
    client.call("subscribe")
    assert [event["sequence"] for event in client.call("receive", count=5)] == [2, 3, 4, 5, 6]
    for index in (4, 2, 1, 0):
        client.call("ack_message", index=index)
    client.call("close")
    assert environment.get_cursor() == 4


def test_ack_message_advances_over_sequences_that_were_not_owed(environment):
    client, group = start_consumer(environment, 1), environment.group
    client.call("leave", group=group)
    send_messages(client, group, 2)
    client.call("join", group=group)
    send_messages(client, group, 1)
    assert receive_types(client, 3) == ["left", "joined", "message"]
    for index in (4, 1):
        client.call("ack_message", index=index)
    client.call("close")
    assert environment.get_cursor() == 4


def test_handler_that_works_through_a_backlog_does_not_starve_its_sends(environments):
    """The backlog takes longer than the timeout of a send. All clients run at once."""
    echoes = []
    for environment in environments:
        send_messages(environment.connect_member(), environment.group, 120)
        client, target = environment.connect_client(timeout_ms=10_000), f"{environment.group}-echo"
        client.call("create", group=target, members=[], open=False)
        client.call("subscribe")
        wait_until(lambda node=environment.node: node.get_metric("stream_events_total") > 120, "the backlog")
        echoes.append(client.start_call("echo", count=120, work_ms=100, target=target))
    assert [get_result(echo) for echo in echoes] == [list(range(1, 121))] * len(environments)


def test_ack_beyond_the_last_sequence_is_an_error_and_has_no_effect(environment):
    client, group = start_consumer(environment, 3), environment.group
    client.call("ack", group=group, sequence=10)
    assert get_error(client.start_call("ack_durably", group=group, sequence=10)) == ("refused", "invalid_request")
    send_messages(client, group, 9)
    environment.node.kill_process()
    environment.node.start()
    client.call("show", group=group)
    assert receive_sequences(client, 2) == [4, 5]
    assert get_error(client.start_call("close")) == ("refused", "invalid_request")
    assert environment.get_cursor() == 0


def test_close_saves_an_ack_right_after_connecting(environment):
    send_messages(environment.connect_member(), environment.group, 3)
    client = environment.connect_client()
    client.start_call("ack", group=environment.group, sequence=2)
    client.call("close")
    environment.node.kill_process()
    environment.node.start()
    assert environment.get_cursor() == 2


@pytest.mark.parametrize("signal_number", [signal.SIGKILL, signal.SIGTERM])
def test_close_saves_the_acks_through_a_restart_of_the_node(environment, signal_number):
    client = start_consumer(environment, 3)
    client.call("ack", group=environment.group, sequence=2)
    environment.node.stop_process(signal_number)
    closing = client.start_call("close")
    environment.node.start()
    get_result(closing)
    assert environment.get_cursor() == 2


def test_close_fails_if_the_acks_cannot_be_saved(environments):
    """All clients run at once, because each waits for its timeout."""
    closings = []
    for environment in environments:
        send_messages(environment.connect_member(), environment.group, 1)
        client = environment.connect_client(timeout_ms=500)
        environment.proxy.is_forwarding_responses = False
        client.call("ack", group=environment.group, sequence=1)
        closings.append(client.start_call("close"))
    assert {get_error(closing) for closing in closings} == {("unknown", "unavailable")}


def test_program_that_ends_without_close_writes_its_acks(environment):
    client = start_consumer(environment, 3)
    client.call("ack", group=environment.group, sequence=2)
    client.exit()
    wait_until(lambda: environment.get_cursor() == 2, "the shard to store the ack")


def test_cursors_beyond_the_size_of_one_frame_are_sent_in_pages(environment):
    client, group = environment.connect_member(), environment.group
    send_messages(client, group, 3)
    cursors = {f"{index}".ljust(255, "x"): 0 for index in range(270_000)}
    client.call("subscribe", cursors={group: 2} | cursors)
    assert receive_sequences(client, 1) == [3]
