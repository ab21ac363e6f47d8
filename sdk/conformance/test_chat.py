"""Timestamps, public groups, backward pages, unread counts and deletions, through every client."""

import time

from harness import get_error, get_result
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


def test_history_is_read_backward(environment):
    client, group = environment.connect_member(), environment.group
    send_messages(client, group, 5)

    def read_page(**bounds):
        page = client.call("messages", group=group, limit=2, **bounds)
        return [message["sequence"] for message in page["messages"]], page["next_before"], page["remaining_count"]

    assert read_page(before="latest") == ([4, 5], 4, 3)
    assert read_page(before=4) == ([2, 3], 2, 1)
    assert read_page(before=2) == ([1], None, 0)
    assert read_page(after=3, before=5) == ([4], None, 0)


def test_unread_counts_of_300_groups_take_one_call(environment):
    client = environment.connect_client()
    names = [f"{environment.group}/{index:03}" for index in range(300)]
    futures = [client.start_call("join", group=name, create=True) for name in names[1:]]
    futures += [client.start_send(name, "text") for index, name in enumerate(names) for _ in range(index % 4)]
    assert all(map(get_result, futures))
    client.call("ack_durably", group=names[-1], sequence=2)
    counts = client.call("unread_counts", cursors=dict.fromkeys(names[:-1], 1), groups=names[-1:])
    expected = [
        {"name": name, "unread_count": max(index % 4 - 1, 0), "last_sequence": index % 4, "error": None}
        for index, name in enumerate(names)
    ]
    expected[0]["error"], expected[-1]["unread_count"] = "group_not_found", 1
    assert counts == expected
    assert client.call("unread_counts", cursors={}) == []
    excessive_cursors = dict.fromkeys(map(str, range(2001)), 0)
    assert get_error(client.start_call("unread_counts", cursors=excessive_cursors)) == ("refused", "invalid_request")
    for future in [client.start_call("purge", group=name) for name in names[1:]]:
        get_result(future)
    assert not any(count["unread_count"] for count in client.call("unread_counts", cursors=dict.fromkeys(names, 0)))


def test_deleted_message_has_no_payload_in_pages_events_and_counts(environment):
    client, group = environment.connect_member(), environment.group
    client.call("subscribe")
    send_messages(client, group, 3)
    client.call("receive", count=4)
    expected = client.call("messages", group=group)["messages"]
    client.call("unsubscribe")
    # The node keeps this one for the next subscriber.
    send_messages(client, group, 1)
    for sequence in (2, 2, 4):
        assert client.call("delete_message", group=group, sequence=sequence) == sequence
    assert get_error(client.start_call("delete_message", group=group, sequence=5)) == ("refused", "invalid_request")
    expected[1] |= {"payload": "", "deleted": True}
    messages = client.call("messages", group=group)["messages"]
    assert (messages[:3], messages[3]["payload"], messages[3]["deleted"]) == (expected, "", True)
    assert client.call("unread_counts", cursors={group: 0})[0]["unread_count"] == 2
    client = environment.connect_client()
    client.call("subscribe", cursors={group: 1})
    assert client.call("receive", count=3) == [{"type": "message", "group": group, **next} for next in messages[1:]]
