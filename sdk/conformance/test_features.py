"""Settings, history, compact groups, conditional changes, receipts and lists, through every client."""

from unittest.mock import ANY

from harness import encode_payload, get_error, get_result, wait_until
from test_scenarios import receive_sequences, send_messages


def create_group(environment, **options):
    client = environment.connect_client()
    client.call("create", group=environment.group, members=[environment.node.peer_id], open=False, **options)
    return client


def test_settings_are_created_changed_and_restored(environment):
    client, group = create_group(environment, retention_ms=60_000, max_bytes=100), environment.group

    def get_settings():
        summary = client.call("show", group=group)
        return summary["retention_ms"], summary["max_bytes"], summary["history_ms"]

    assert get_settings() == (60_000, 100, 0)
    assert client.call("update", group=group, max_bytes=None, history_ms=5000) is None
    assert get_settings() == (60_000, None, 5000)


def test_purge_gives_a_gap_that_ack_message_confirms(environment):
    client, group = environment.connect_member(), environment.group
    send_messages(client, group, 3)
    assert client.call("purge", group=group) == 3
    client.call("subscribe")
    gap = {"type": "gap", "group": group, "first_sequence": 1, "last_sequence": 3, "reason": "purged"}
    assert receive_sequences(client, 1) == [gap]
    client.call("ack_message", index=1)
    client.call("close")
    assert environment.get_cursor() == 3


def test_history_is_read_in_pages_after_the_ack(environment):
    client, group = create_group(environment, history_ms=3_600_000), environment.group
    send_messages(client, group, 3)
    client.call("ack_durably", group=group, sequence=3)
    message = {"sequence": 2, "sender": environment.node.peer_id, "payload": encode_payload("1"), "saved_at_ms": ANY}
    expected_page = {"messages": [message], "first_available_sequence": 1, "next_after": 2}
    expected_page |= {"next_before": None, "remaining_count": 1}
    assert client.call("messages", group=group, after=1, limit=1) == expected_page
    assert client.call("messages", group=group, after=2)["next_after"] is None


def test_compact_group_keeps_the_last_value_of_each_key(environment):
    client, group = create_group(environment, compact=True), environment.group
    for key, payload in [("a", "1"), ("b", "2"), ("c", "3"), ("a", "4"), ("c", "")]:
        get_result(client.start_send(group, payload, key=key))
    first_page = client.call("state", group=group, limit=1)
    entries = first_page["entries"] + client.call("state", group=group, after=first_page["next_after"])["entries"]
    assert [(entry["key"], entry["sequence"]) for entry in entries] == [("a", 4), ("b", 2)]
    assert (entries[0]["payload"], first_page["last_sequence"]) == (encode_payload("4"), 5)

    client.call("subscribe")
    events = client.call("receive", count=4)[1:]
    assert [(event["key"], event["sequence"]) for event in events] == [("b", 2), ("a", 4), ("c", 5)]
    for index in (3, 2, 1):
        client.call("ack_message", index=index)
    client.call("close")
    assert environment.get_cursor() == 5


def test_conditional_changes_have_one_winner(environment):
    client, group = environment.connect_member(), environment.group
    winner, loser = [client.start_send(group, "", expected_sequence=1) for _ in range(2)]
    assert (get_result(winner), get_error(loser)) == (1, ("refused", "sequence_conflict"))
    assert loser.result()["error"]["last_sequence"] == 1

    old_admin, new_admin = environment.node.peer_id, environment.cluster.storage_nodes[0].peer_id
    conflict = client.start_call("replace_admins", group=group, admins=[new_admin], expected_admins=[new_admin])
    assert get_error(conflict) == ("refused", "admins_conflict")
    client.call("replace_admins", group=group, admins=[new_admin], expected_admins=[old_admin])
    assert get_error(client.start_call("delete", group=group)) == ("refused", "forbidden")


def test_receipts_wait_for_the_last_ack(environment):
    client, group = environment.connect_member(), environment.group
    send_messages(client, group, 1)
    expected = {"owed_count": 1, "acknowledged_count": 0, "pending": [environment.node.peer_id], "next_after": None}
    assert client.call("receipts", group=group, sequence=1) == expected
    waiting = client.start_call("receipts", group=group, sequence=1, wait_ms=60_000)
    client.call("ack", group=group, sequence=1)
    assert get_result(waiting) == expected | {"acknowledged_count": 1, "pending": []}


def test_groups_are_listed_by_prefix_member_and_backlog(environment):
    client, prefix, peer_id = environment.connect_client(), f"{environment.group}/", environment.node.peer_id
    for name, members, message_count in [("a", [peer_id], 1), ("b", [], 0), ("c", [peer_id], 2)]:
        client.call("create", group=prefix + name, members=members, open=False)
        send_messages(client, prefix + name, message_count)

    def list_names(**fields):
        return [group["name"].removeprefix(prefix) for group in client.call("groups", **fields)["groups"]]

    assert list_names(member=peer_id) == ["a", "c"]
    assert list_names(prefix=prefix, sort="backlog", limit=2) == ["c", "a"]
    assert list_names(prefix=prefix, after=client.call("groups", prefix=prefix, limit=1)["next_after"]) == ["b", "c"]


def test_shared_subscribers_divide_the_groups_and_repeat_nothing(environment):
    first, second = environment.connect_client(), environment.connect_client()
    groups = [f"{environment.group}-{index}" for index in range(8)]
    sequences = {group: [] for group in groups}
    event_counts = {first: 0, second: 0}

    def record_events(events):
        for event in filter(lambda event: event["type"] == "message", events):
            sequences[event["group"]].append(event["sequence"])

    def ack_events(client, count):
        for _ in range(count):
            client.call("ack_message", index=event_counts[client])
            event_counts[client] += 1

    def send_round():
        for group in groups:
            environment.node.call_route("POST", f"/v1/groups/{group}/messages", b"")

    for group in groups:
        first.call("create", group=group, members=[environment.node.peer_id], open=False)
    first.call("subscribe", shared=True)
    send_round()
    record_events(first.call("receive", count=2 * len(groups)))
    environment.proxy.disconnect()
    first.call("show", group=groups[0])
    # The second subscriber arrives while the first still works on a message of each group.
    second.call("subscribe", shared=True)
    send_round()
    ack_events(first, 2 * len(groups))
    reads = {client: client.start_call("receive", count=1) for client in (first, second)}

    def process_events(expected_sequences):
        for client in [client for client, read in reads.items() if read.done()]:
            record_events(get_result(reads[client]))
            ack_events(client, 1)
            reads[client] = client.start_call("receive", count=1)
        assert all(received == expected_sequences[: len(received)] for received in sequences.values()), sequences
        return all(received == expected_sequences for received in sequences.values())

    wait_until(lambda: process_events([1, 2]), "the second round")
    assert event_counts[second] > 0 and event_counts[first] > 2 * len(groups)
    del reads[second]
    second.call("close")
    send_round()
    wait_until(lambda: process_events([1, 2, 3]), "the first subscriber to get all groups")


def test_backlog_names_the_peers_that_a_deleted_group_owes_messages(environment):
    client, group = environment.connect_member(), environment.group
    send_messages(client, group, 2)
    client.call("delete", group=group)
    assert get_error(client.start_call("show", group=group)) == ("refused", "group_not_found")
    [holder] = client.call("backlog", group=group)["backlog_holders"]
    assert (holder["peer_id"], holder["owed_message_count"]) == (environment.node.peer_id, 2)
    client.call("purge", group=group)
    assert get_error(client.start_call("backlog", group=group)) == ("refused", "group_not_found")
