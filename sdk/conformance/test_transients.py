"""Sends with `durable=false`, through every client."""

import contextlib

from harness import Stream, encode_payload, get_error, get_result, wait_until


def subscribe_member(environment, **limits):
    client = environment.connect_member(**limits)
    client.call("subscribe")
    assert client.call("receive", count=1)[0]["type"] == "joined"
    return client


def test_transient_sends_arrive_in_order_without_a_sequence_or_an_ack(environment):
    client, group = subscribe_member(environment), environment.group
    sends = [client.start_send(group, str(index), durable=False) for index in range(100)]
    assert [get_result(send) for send in sends] == [None] * 100
    event = {"type": "transient", "group": group, "sender": environment.node.peer_id}
    expected = [event | {"payload": encode_payload(str(index))} for index in range(100)]
    assert client.call("receive", count=100) == expected
    client.call("ack_message", index=1)
    assert get_error(client.start_send(group, bytes(5000), durable=False)) == ("refused", "payload_too_large")
    assert get_error(client.start_send("absent", "tick", durable=False)) == ("refused", "group_not_found")
    client.call("close")
    assert (environment.get_last_sequence(), environment.get_cursor()) == (0, 0)


def test_transient_send_is_not_repeated_after_a_reconnect(environment):
    client, group, node = environment.connect_member(), environment.group, environment.node
    with contextlib.closing(Stream(node)) as stream:
        stream.require_result("subscribe")
        environment.proxy.is_forwarding_responses = False
        send = client.start_send(group, "first", durable=False)
        wait_until(lambda: node.get_metric("member_transient_delivery_total") == 1, "the delivery")
        environment.proxy.disconnect()
        assert get_error(send) == ("unknown", "unavailable")
        get_result(client.start_send(group, "second", durable=False))
        stream.require_result("show", group=group)
        payloads = [event["payload"] for event in stream.list_events("transient")]
        assert payloads == [encode_payload("first"), encode_payload("second")]


def test_client_that_does_not_read_drops_transients_and_keeps_saved_messages(environment):
    client, group = subscribe_member(environment, window_bytes=10_000), environment.group
    for _ in range(2):
        for _ in range(20):
            get_result(client.start_send(group, bytes(4000), durable=False))
        get_result(client.start_send(group, "saved"))
        assert [event["type"] for event in client.call("receive", count=4)] == ["transient"] * 3 + ["message"]
