"""A backup is restored, and `cluster recover` runs. No cursor or ack from the lost history may hide a saved message."""

import asyncio
import contextlib
import time

import listcast

from harness import Stream, find_delivery_error, get_messages, poll_until, require

GROUPS = [f"room-{index}" for index in range(40)]


def start_with_backup(start_cluster, groups):
    """Returns a cluster whose backup has `groups`, a sender, and the groups' member."""
    cluster = start_cluster(3, 1)
    sender, (member,) = cluster.storage_nodes[0], cluster.member_nodes
    for group in groups:
        sender.create_group(group, [member])
    cluster.back_up_nodes(cluster.storage_nodes)
    return cluster, sender, member


def save_between_restore_and_recovery(cluster, groups):
    """Restores the backup while the member is stopped. Returns three messages per group from before the recovery."""
    sender, (member,) = cluster.storage_nodes[0], cluster.member_nodes
    member.stop_process()
    cluster.restore_nodes(cluster.storage_nodes)
    sender.wait_until_ready()
    saved = sender.save_messages(groups, 3, label="saved")
    sender.force_recovery()
    member.start()
    return saved


def test_backup_that_is_restored_twice_reuses_no_sequence(start_cluster):
    """The member's node runs through the first restore, and is stopped during the second."""
    groups = [f"group-{index}" for index in range(16)]
    cluster, sender, member = start_with_backup(start_cluster, groups)
    saved = sender.save_messages(groups, 5, label="undone")
    require(not find_delivery_error(member.receive_through(saved), saved), "messages are missing before the restore")
    for is_member_stopped in (False, True):
        cursors = {group: max(sequence for other, sequence in saved if other == group) for group in groups}
        cluster.stop_nodes([member] if is_member_stopped else [])
        cluster.restore_nodes(cluster.storage_nodes)
        sender.force_recovery()
        saved = sender.save_messages(groups, 8, label="saved")
        if is_member_stopped:
            member.start_process()
        member.wait_until_ready()
        member.assert_delivery(saved, cursors=cursors)
        events = member.receive_through(saved, cursors=cursors)
        assert {event["group"] for event in events if event["type"] == "gap"} == set(groups)


def test_subscriber_without_acks_does_not_make_stored_cursors_skip_sends(start_cluster):
    """The cursors are of a lost history. An earlier subscriber is given the sends from before `cluster recover`."""

    def receive_through(sent, cursors=None):
        events = member.receive_through(sent, 30, cursors)
        require(get_messages(events).keys() >= sent.keys(), f"the last messages are not delivered: {events[-1:]}")
        return events

    cluster, sender, member = start_with_backup(start_cluster, GROUPS)
    receive_through(sender.save_messages(GROUPS, 5, label="undone"))
    saved = save_between_restore_and_recovery(cluster, GROUPS)
    sent = sender.save_messages(GROUPS, 1, label="last")
    receive_through(sent)
    events = receive_through(sent, dict.fromkeys(GROUPS, 5))
    assert get_messages(events) == saved | sent


def test_page_reader_acknowledges_messages_of_backup_after_restore(start_cluster):
    """It reads 1 to 10 before the restore, and 11 to 20 after it. All storage nodes have restarted earlier."""

    def read_page(after):
        page = member.get_json(f"/v1/groups/room/messages?after={after}&limit=10")
        require(len(page["messages"]) == 10, f"the page after {after} is {page}")

    cluster = start_cluster(3, 1)
    sender, (member,) = cluster.storage_nodes[0], cluster.member_nodes
    sender.create_group("room", [member])
    cluster.restart_nodes(cluster.storage_nodes)
    cluster.wait_until_settled()
    sender.save_messages(["room"], 20)
    read_page(0)
    member.stop_process()
    cluster.back_up_nodes(cluster.storage_nodes)
    cluster.restore_nodes(cluster.storage_nodes)
    sender.force_recovery()
    member.start()
    time.sleep(2)
    read_page(10)
    for _ in range(20):
        with contextlib.closing(Stream(member)) as stream:
            answer = stream.call_operation("ack", group="room", sequence=20)
        if answer.get("code") != "unavailable":
            break
        time.sleep(0.5)
    assert answer["type"] == "result", answer


class Worker:
    """A shared subscription of the Python client, which acknowledges every event."""

    def __init__(self, client):
        self.payloads = set()
        self.task = asyncio.create_task(self.read_events(client))

    async def read_events(self, client):
        async for event in await client.subscribe(shared=True):
            if isinstance(event, listcast.Message):
                self.payloads.add(bytes(event.payload))
            client.ack_message(event)

    async def receive_new_messages(self, sender, groups, message_count, label, timeout_s):
        sent = await asyncio.to_thread(sender.save_messages, groups, message_count, label=label)
        is_received = await asyncio.to_thread(poll_until, lambda: self.payloads >= set(sent.values()), timeout_s)
        require(is_received, f"the messages {label!r} are not delivered: {self.task}")

    def list_skipped_messages(self, saved):
        return [key for key, payload in saved.items() if payload not in self.payloads]


async def test_shared_worker_skips_no_send_from_before_recovery(start_cluster):
    cluster, sender, member = start_with_backup(start_cluster, ["room"])
    async with await listcast.connect(data_directory=member.data_directory) as client:
        worker = Worker(client)
        await worker.receive_new_messages(sender, ["room"], 5, "undone", 10)
        saved = await asyncio.to_thread(save_between_restore_and_recovery, cluster, ["room"])
        await worker.receive_new_messages(sender, ["room"], 1, "last", 20)
        worker.task.cancel()
    assert worker.list_skipped_messages(saved) == []


def receive_without_acks(member, message_count):
    with contextlib.closing(Stream(member, 0.3)) as stream:
        events, deadline = [], time.monotonic() + 6
        stream.start_call("subscribe", shared=True)
        while time.monotonic() < deadline and len(get_messages(events)) < message_count:
            events += stream.receive_items()
        stream.start_call("unsubscribe")
        stream.receive_items()


async def test_worker_without_acks_does_not_make_another_skip_sends(start_cluster):
    """The first worker has read a lost history. The second one is given the sends from before `cluster recover`."""
    cluster, sender, member = start_with_backup(start_cluster, GROUPS)
    async with await listcast.connect(data_directory=member.data_directory) as client:
        worker = Worker(client)
        await worker.receive_new_messages(sender, GROUPS, 5, "undone", 30)
        await asyncio.sleep(3)
        # These calls block the event loop, so the first worker reconnects after the second one has unsubscribed.
        saved = save_between_restore_and_recovery(cluster, GROUPS)
        receive_without_acks(member, len(saved))
        await worker.receive_new_messages(sender, GROUPS, 1, "last", 30)
        worker.task.cancel()
    assert worker.list_skipped_messages(saved) == []
