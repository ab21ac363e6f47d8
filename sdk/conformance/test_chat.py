"""Timestamps, public groups, backward pages, unread counts and deletions, through every client."""

import time

from harness import get_error
from test_scenarios import send_messages

HOUR_MS = 3_600_000


def test_event_and_page_have_the_same_timestamp(environment):
    client, group = environment.connect_member(), environment.group
    client.call("subscribe")
    start_ms = time.time_ns() // 1_000_000
    send_messages(client, group, 1)
    saved_at_ms = client.call("receive", count=2)[1]["saved_at_ms"]
    assert start_ms <= saved_at_ms <= time.time_ns() // 1_000_000
    assert client.call("messages", group=group)["messages"][0]["saved_at_ms"] == saved_at_ms


def test_join_creates_only_an_absent_group(environment):
    client, group = environment.connect_client(), environment.group
    assert get_error(client.start_call("join", group=group)) == ("refused", "group_not_found")
    assert client.call("join", group=group, create=True, history_ms=HOUR_MS) == 1
    send_messages(client, group, 2)
    client.call("leave", group=group)
    assert client.call("join", group=group, create=True, open=False, public=True) == 3
    summary = client.call("show", group=group)
    assert (summary["open"], summary["public"], summary["history_ms"]) == (True, False, HOUR_MS)
    assert (summary["member_count"], summary["admins"]) == (1, [environment.node.peer_id])


def test_public_group_serves_a_peer_that_is_neither_member_nor_admin(environment):
    client, group, other_peer = environment.connect_client(), environment.group, "ab" * 16
    client.call("create", group=group, members=["self", other_peer], open=False, public=True)
    assert environment.node.peer_id in [
        next["peer_id"] for next in client.call("members", group=group, limit=9)["members"]
    ]
    client.call("update", group=group, public=False)
    assert not client.call("show", group=group)["public"]
    client.call("update", group=group, public=True)
    client.call("leave", group=group)
    client.call("replace_admins", group=group, admins=[other_peer], expected_admins=["self"])
    assert send_messages(client, group, 1) == [1]
    assert [message["sequence"] for message in client.call("messages", group=group)["messages"]] == [1]
    assert get_error(client.start_call("join", group=group)) == ("refused", "forbidden")
