"""Membership events arrive once, ended memberships are forgotten, and an impossible cursor is an error."""

import pytest

from harness import TIMEOUT, get_result, wait_until
from test_consumers import receive_types, start_consumer
from test_scenarios import send_messages


def test_cursor_beyond_the_last_sequence_is_an_error(environment):
    client, group = environment.connect_member(), environment.group
    send_messages(client, group, 3)
    answer = client.start_call("subscribe", cursors={group: 1000}).result(TIMEOUT)
    if "error" not in answer:
        answer = client.start_call("receive", count=1).result(TIMEOUT)
    assert answer["error"]["code"] == "invalid_request"
    assert all(text in answer["error"]["message"] for text in (group, "1000", " 3"))


@pytest.mark.parametrize("fault", ["disconnect", "restart", "takeover"])
def test_unread_membership_events_arrive_once(environment, fault):
    client, group, node = start_consumer(environment, 1), environment.group, environment.node
    client.call("ack_durably", group=group, sequence=1)
    for op in ("leave", "join", "leave", "join", "leave"):
        client.call(op, group=group)
    wait_until(lambda: node.get_metric("stream_events_total") >= 7, "the events to reach the client's buffer")
    assert receive_types(client, 2) == ["left", "joined"]
    if fault == "takeover":
        client.call("show", group=group)
        client = environment.connect_client()
        client.call("subscribe", takeover=True)
    elif fault == "restart":
        node.kill_process()
        node.start()
    else:
        environment.proxy.disconnect()
    client.call("join", group=group)
    send_messages(client, group, 1)
    assert receive_types(client, 5) == ["left", "joined", "left", "joined", "message"]


def test_membership_events_that_were_read_do_not_reach_the_next_client(environment):
    client, group = environment.connect_member(), environment.group
    client.call("leave", group=group)
    client.call("subscribe")
    assert receive_types(client, 2) == ["joined", "left"]
    client.call("close")
    environment.node.kill_process()
    environment.node.start()
    client = environment.connect_client()
    client.call("subscribe")
    client.call("join", group=group)
    send_messages(client, group, 1)
    assert receive_types(client, 2) == ["joined", "message"]


def test_reconnect_does_not_grow_with_ended_memberships(environment):
    client, proxy = environment.connect_member(), environment.proxy
    client.call("subscribe")
    groups = [f"{environment.group}-{index}".ljust(255, "x") for index in range(100)]
    for group in groups:
        client.start_call("create", group=group, members=[environment.node.peer_id], open=False)
        client.start_send(group, "")
        client.start_call("delete", group=group)
    for index, _ in enumerate(client.call("receive", count=1 + 3 * len(groups))):
        client.call("ack_message", index=index)

    def measure_reconnect_bytes():
        proxy.request_bytes.clear()
        proxy.disconnect()
        send_messages(client, environment.group, 1)
        # The application reads, so that the library handles the confirmations.
        reading = client.start_call("receive", count=20)
        for _ in range(19):
            environment.node.call_route("POST", f"/v1/groups/{environment.group}/messages", b"")
        assert {event["type"] for event in get_result(reading)} == {"message"}
        return len(proxy.request_bytes)

    wait_until(lambda: measure_reconnect_bytes() < 2000, "the client to forget the deleted groups")
