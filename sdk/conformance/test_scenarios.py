"""The behavior that every client must have. Each test runs once per client."""

from unittest.mock import ANY

from harness import encode_payload, get_error, get_result, wait_until


def send_messages(client, group, count):
    return [get_result(future) for future in [client.start_send(group, str(index)) for index in range(count)]]


def receive_sequences(client, count):
    """Receives `count` messages, and skips the notice of this peer's join."""
    sequences = []
    while len(sequences) < count:
        events = client.call("receive", count=count - len(sequences))
        sequences += [event.get("sequence", event) for event in events if event["type"] != "joined"]
    return sequences


def test_group_operations_return_their_results(environment):
    client, group, peer_id = environment.connect_member(), environment.group, environment.node.peer_id
    other_peer_id = environment.cluster.storage_nodes[0].peer_id
    assert client.call("status")["peer_id"] == peer_id
    assert send_messages(client, group, 2) == [1, 2]
    assert client.call("join", group=group, peer=other_peer_id) == 3
    assert client.call("set_admin", group=group, peer=other_peer_id, admin=True) is None

    summary = client.call("show", group=group)
    assert sorted(summary.pop("admins")) == sorted([peer_id, other_peer_id])
    assert summary == {
        "member_count": 2,
        "last_sequence": 2,
        "retained_message_count": 2,
        "open": False,
        "compact": False,
        "public": False,
        "retained_bytes": 66,
        "retention_ms": 86_400_000,
        "max_bytes": None,
        "history_ms": 0,
        "absent_member_count": 0,
        "backlog_holders": [{"peer_id": peer_id, "owed_message_count": 2, "is_member": True, "is_live": True}],
    }
    first_page = client.call("members", group=group, limit=1)
    last_page = client.call("members", group=group, limit=2, after=first_page["next_after"])
    members = [(member["peer_id"], member["first_sequence"]) for member in first_page["members"] + last_page["members"]]
    assert members == sorted([(peer_id, 1), (other_peer_id, 3)])
    assert last_page["next_after"] is None

    assert get_result(client.start_send(group, "first", idempotency_key='key "1"')) == 3
    assert get_result(client.start_send(group, "first", idempotency_key='key "1"')) == 3
    assert client.call("leave", group=group, peer=other_peer_id) == 3
    assert client.call("delete", group=group) == 3


def test_invalid_operations_are_refused(environment):
    client, group = environment.connect_member(), environment.group
    assert get_error(client.start_call("create", group=group, members=[], open=True)) == ("refused", "group_exists")
    assert get_error(client.start_send("absent", "")) == ("refused", "group_not_found")
    assert get_error(client.start_send(group, bytes(4097))) == ("refused", "payload_too_large")
    assert get_error(client.start_send(group, "", timeout_ms=0)) == ("refused", "invalid_request")
    client.call("close")
    assert get_error(client.start_send(group, "")) == ("refused", "unavailable")
    assert environment.get_last_sequence() == 0


def test_connection_errors_name_their_cause(environment):
    connection = environment.start_driver().start_connect(address=f"http://{environment.proxy.address}/", token="wrong")
    assert get_error(connection) == ("refused", "unauthorized")
    connection = environment.start_driver().start_connect(address="127.0.0.1", token=environment.node.read_token())
    assert get_error(connection) == ("refused", "invalid_request")


def test_events_follow_the_order_of_pipelined_calls(environment):
    client, peer_id = environment.connect_client(), environment.node.peer_id
    group = f'{environment.group} "ü/🙂\\\n'
    payloads = [b"", bytes(range(256)) * 16, "ü"]
    client.call("subscribe")
    futures = [client.start_call("create", group=group, members=[], open=True), client.start_send(group, "not owed")]
    futures += [client.start_call("join", group=group), *(client.start_send(group, payload) for payload in payloads)]
    futures += [client.start_call("leave", group=group), client.start_send(group, "not owed")]
    assert [get_result(future) for future in futures] == [1, 1, 2, 2, 3, 4, 4, 5]
    events = client.call("receive", count=5)
    assert 0 < events[0].pop("event_id") < events[-1].pop("event_id")
    assert events == [
        {"type": "joined", "group": group, "first_sequence": 2},
        *(
            {
                "type": "message",
                "group": group,
                "sequence": sequence,
                "sender": peer_id,
                "payload": encode_payload(payload),
                "saved_at_ms": ANY,
            }
            for sequence, payload in enumerate(payloads, start=2)
        ),
        {"type": "left", "group": group, "last_sequence": 4},
    ]


def test_subscription_resumes_after_the_cursor_or_the_ack(environment):
    client, group = environment.connect_member(), environment.group
    send_messages(client, group, 9)
    client.call("subscribe")
    assert receive_sequences(client, 5) == [1, 2, 3, 4, 5]
    client.call("ack", group=group, sequence=2)
    client.call("unsubscribe")
    client.call("subscribe")
    assert receive_sequences(client, 3) == [3, 4, 5]
    client.call("ack", group=group, sequence=4)
    client.call("close")

    client = environment.connect_client()
    client.call("subscribe")
    assert receive_sequences(client, 1) == [5]
    client.call("subscribe", cursors={group: 7}, takeover=True)
    assert receive_sequences(client, 2) == [8, 9]


def test_cursor_below_an_ack_yields_a_gap(environment):
    client, group = environment.connect_member(), environment.group
    send_messages(client, group, 5)
    client.call("ack_durably", group=group, sequence=4)
    client.call("subscribe", cursors={group: 1})
    gap = {"type": "gap", "group": group, "first_sequence": 2, "last_sequence": 4, "reason": "acknowledged"}
    assert receive_sequences(client, 1) == [gap]
    environment.proxy.disconnect()
    send_messages(client, group, 1)
    assert receive_sequences(client, 2) == [5, 6]


def test_second_subscriber_needs_takeover(environment):
    first_client, second_client = environment.connect_client(), environment.connect_client()
    first_client.call("subscribe")
    assert get_error(first_client.start_call("subscribe")) == ("refused", "subscriber_exists")
    assert get_error(second_client.start_call("subscribe")) == ("refused", "subscriber_exists")
    second_client.call("subscribe", takeover=True)
    assert get_error(first_client.start_call("receive", count=1)) == ("refused", "taken_over")


def test_sends_with_lost_results_take_effect_once(environment):
    client, group = environment.connect_member(), environment.group
    environment.proxy.is_forwarding_responses = False
    futures = [client.start_send(group, str(index)) for index in range(50)]
    wait_until(lambda: environment.get_last_sequence() == 50, "the sends to take effect")
    environment.node.kill_process()
    futures += [client.start_send(group, str(index)) for index in range(50, 100)]
    environment.proxy.disconnect()
    environment.node.start()
    assert [get_result(future) for future in futures] == list(range(1, 101)), "a send took effect twice or out of order"
    assert environment.get_last_sequence() == 100


def test_timeout_is_unknown_only_if_the_request_was_written(environment):
    client, group, proxy = environment.connect_member(), environment.group, environment.proxy
    proxy.is_forwarding_responses = False
    error = get_error(client.start_send(group, "written", timeout_ms=2000))
    assert error == ("unknown", "unavailable"), "a written request was reported as refused"
    proxy.is_accepting = False
    proxy.disconnect()
    wait_until(lambda: proxy.rejected_connection_count >= 2, "the client to retry a failed handshake")
    assert get_error(client.start_send(group, "not written", timeout_ms=100)) == ("refused", "unavailable")
    proxy.is_accepting = True
    last_sequence = get_result(client.start_send(group, "last"))
    client.call("subscribe", cursors={group: 0})
    events = client.call("receive", count=last_sequence + 1)
    assert encode_payload("not written") not in [event.get("payload") for event in events]


def test_reconnect_neither_repeats_nor_skips_events(environment):
    client, group = environment.connect_member(), environment.group
    client.call("subscribe")
    assert client.call("receive", count=1)[0]["type"] == "joined"
    for first_sequence in (1, 6, 11):
        # The previous round left 5 unreceived events in the client's buffer.
        environment.proxy.disconnect()
        send_messages(client, group, 10)
        sequences = [event.get("sequence") for event in client.call("receive", count=5)]
        assert sequences == list(range(first_sequence, first_sequence + 5)), "an event was repeated or skipped"


def test_ack_is_repeated_after_a_node_crash(environment):
    client, group, node = environment.connect_member(), environment.group, environment.node
    send_messages(client, group, 3)
    client.call("subscribe")
    assert receive_sequences(client, 3) == [1, 2, 3]
    client.call("ack", group=group, sequence=2)
    client.call("status")
    node.kill_process()
    node.start()
    path = f"/v1/groups/{group}/members"
    wait_until(lambda: node.get_json(path)["members"][0]["cursor"] == 2, "the shard to store the ack")


def test_slow_reader_buffers_a_bounded_amount_and_gets_its_results(environment):
    client, group, message_count = environment.connect_member(window_bytes=1 << 16), environment.group, 2000
    client.call("subscribe")
    # One burst of all sends would be an overload wherever the client outruns the node for half a second.
    for first in range(1, message_count, 50):
        futures = [client.start_send(group, bytes(4096)) for _ in range(50)]
        assert [get_result(future) for future in futures] == list(range(first, first + 50))
    # The window, one batch of 512 events in base64, and the results.
    assert environment.proxy.response_byte_count < 3.5e6, "the client read events beyond its window"
    assert receive_sequences(client, message_count) == list(range(1, message_count + 1))


def test_calls_beyond_the_pending_limit_are_refused(environment):
    client, group = environment.connect_member(max_pending_operations=3), environment.group
    environment.proxy.is_forwarding_responses = False
    futures = [client.start_send(group, str(index)) for index in range(4)]
    assert get_error(futures.pop()) == ("refused", "overloaded")
    environment.proxy.disconnect()
    assert [get_result(future) for future in futures] == [1, 2, 3]
