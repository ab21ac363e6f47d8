"""A purge frees the space of a backlog."""

import random
import time

from harness import Stream, encode_payload, generate_peer_id, get_messages, poll_until, require

LARGE_GROUPS = [f"group-{index}" for index in range(1600)]
PROBE_GROUPS = [f"other-{index}" for index in range(20)]
SMALL_SEND = {"op": "send", "payload": encode_payload("hi")}
EXPECTED_COUNTS = {"ok": len(PROBE_GROUPS)}


def call_large_groups(stream, request):
    for index in range(0, len(LARGE_GROUPS), 20):
        counts = stream.run_pipeline(request | {"group": group} for group in LARGE_GROUPS[index : index + 20])
        require(set(counts) == {"ok"}, f"{request['op']} failed: {counts}")
        time.sleep(0.05)


def send_probes(stream):
    return dict(stream.run_pipeline(SMALL_SEND | {"group": group} for group in PROBE_GROUPS))


def fill_disks(stream):
    send, refused_batch_count = {"op": "send", "payload": encode_payload(bytes(4000))}, 0
    while refused_batch_count < 40:
        counts = stream.run_pipeline((send | {"group": random.choice(LARGE_GROUPS)} for _ in range(100)), window=100)
        refused_batch_count += counts["storage_full"] > 90
        time.sleep(0.05)


def test_sends_resume_after_all_backlogs_are_purged(start_cluster):
    """Three disks of 128 MiB hold 1,600 groups of 1,000 offline members."""
    stream = Stream(start_cluster(3, disk_mib=128).nodes[0])
    stream.run_pipeline({"op": "create", "group": group, "members": ["ab" * 16]} for group in PROBE_GROUPS)
    call_large_groups(stream, {"op": "create", "members": [generate_peer_id() for _ in range(1000)]})
    call_large_groups(stream, SMALL_SEND)
    time.sleep(5)
    require(send_probes(stream) == EXPECTED_COUNTS, "sends are refused without a backlog")
    fill_disks(stream)
    call_large_groups(stream, {"op": "purge"})
    time.sleep(15)
    poll_until(lambda: send_probes(stream) == EXPECTED_COUNTS, 60, 2)
    time.sleep(15)
    assert send_probes(stream) == EXPECTED_COUNTS


def test_purge_of_recreated_group_spares_only_the_messages_of_its_predecessor(start_cluster):
    old_admin, new_admin, member = start_cluster(3, 3, init_arguments=["--shards=1"]).member_nodes
    old_admin.create_group("room", [member])
    old_admin.save_message("room", "old")
    old_admin.call_route("DELETE", "/v1/groups/room")
    new_admin.create_group("room", [member])
    new_admin.save_messages(["room"], 10)
    new_admin.call_route("POST", "/v1/groups/room/purge")
    last_sequence = new_admin.save_message("room", "new")
    time.sleep(2)
    events = member.receive_through({("room", last_sequence): b"new"})
    assert get_messages(events) == {("room", 1): b"old", ("room", 12): b"new"}
    assert [event["type"] for event in events] == ["joined", "message", "left", "joined", "gap", "message"]
    assert [events[4][field] for field in ("first_sequence", "last_sequence", "reason")] == [2, 11, "purged"]
    assert new_admin.get_json("/v1/groups/room")["retained_message_count"] <= 2
