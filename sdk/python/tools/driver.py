"""Exposes the client to the conformance suite. The protocol is described in tests/harness/driver.py."""

import asyncio
import base64
import inspect
import sys
import time
from collections import deque

import listcast
from msgspec import json


def rename_flags(fields):
    return {f"is_{name}" if name in ("open", "compact", "public") else name: value for name, value in fields.items()}


class Operations:
    """One method for each `op`, with the command's fields as parameters."""

    async def connect(
        self, timeout_ms=None, max_pending_operations=None, window_bytes=None, acks_membership_events=True, **target
    ):
        limits = timeout_ms and listcast.Limits(
            timeout=timeout_ms / 1000,
            max_pending_operations=max_pending_operations,
            subscription_window_bytes=window_bytes,
            acks_membership_events=acks_membership_events,
        )
        self.client = await listcast.connect(**target, limits=limits)
        self.events = []
        return self.client.peer_id

    def create(self, **fields):
        return self.client.create_group(**rename_flags(fields))

    def update(self, group, **settings):
        return self.client.update_group(
            group, **{name: "default" if value is None else value for name, value in rename_flags(settings).items()}
        )

    def purge(self, group):
        return self.client.purge_group(group)

    def replace_admins(self, **fields):
        return self.client.replace_admins(**fields)

    def messages(self, **fields):
        return self.client.read_messages(**fields)

    def unread_counts(self, cursors, groups=()):
        return self.client.count_unread(cursors | dict.fromkeys(groups))

    def state(self, **fields):
        return self.client.read_state(**fields)

    def receipts(self, wait_ms=0, **fields):
        return self.client.get_receipts(wait=wait_ms / 1000, **fields)

    def groups(self, **fields):
        return self.client.list_groups(**fields)

    async def delete_message(self, group, sequence):
        await self.client.delete_message(group, sequence)
        return sequence

    def delete(self, group):
        return self.client.delete_group(group)

    def join(self, **fields):
        return self.client.join(**rename_flags(fields))

    def leave(self, group, peer=None):
        return self.client.leave(group, peer=peer)

    def set_admin(self, group, peer, admin):
        return self.client.set_admin(group, peer, admin)

    def show(self, group):
        return self.client.describe_group(group)

    def backlog(self, group):
        return self.client.describe_backlog(group)

    def members(self, group, limit, after=None):
        return self.client.list_members(group, after=after, limit=limit)

    def send(self, group, payload, timeout_ms=None, **options):
        timeout = None if timeout_ms is None else timeout_ms / 1000
        return self.client.send(group, base64.b64decode(payload), timeout=timeout, **options)

    def ack(self, group, sequence):
        self.client.ack(group, sequence)

    def ack_durably(self, group, sequence):
        return self.client.ack_durably(group, sequence)

    def status(self):
        return self.client.get_status()

    async def subscribe(self, **options):
        self.subscription = await self.client.subscribe(**options)

    async def receive(self, count):
        events = [await self.subscription.receive() for _ in range(count)]
        self.events += events
        return events

    async def receive_messages(self, count):
        messages = []
        while len(messages) < count:
            if isinstance(event := await self.subscription.receive(), listcast.Message):
                messages.append(event)
        return messages

    async def batch(self, commands, depth):
        start, calls, results = time.perf_counter(), deque(), []
        for command in commands:
            if len(calls) == depth:
                results.append(await calls.popleft())
            calls.append(getattr(self, command.pop("op"))(**command))
        results += [await call if inspect.isawaitable(call) else call for call in calls]
        return {"seconds": time.perf_counter() - start, "results": results}

    async def consume(self, count):
        sequence_sum = 0
        while count:
            if isinstance(event := await self.subscription.receive(), listcast.Message):
                self.client.ack(event.group, event.sequence)
                sequence_sum += event.sequence
                count -= 1
        return sequence_sum

    def ack_message(self, index):
        self.client.ack_message(self.events[index])

    async def echo(self, count, work_ms, target):
        sends = []
        async for event in self.subscription:
            if isinstance(event, listcast.Message):
                time.sleep(work_ms / 1000)
                sends.append(self.client.send(target, event.payload))
            if len(sends) == count:
                return await asyncio.gather(*sends)

    def connection_state(self):
        return self.client.connection_state

    def unsubscribe(self):
        self.subscription.close()

    def close(self):
        return self.client.close()


async def run_command(operations, command):
    answer = {"id": command.pop("id")}
    try:
        result = getattr(operations, command.pop("op"))(**command)
        answer["result"] = await result if inspect.isawaitable(result) else result
    except listcast.OperationError as error:
        answer["error"] = {"code": error.code, "outcome": error.outcome, "message": error.message}
        answer["error"]["last_sequence"] = error.last_sequence
    sys.stdout.buffer.write(json.encode(answer) + b"\n")
    sys.stdout.buffer.flush()


async def main():
    reader = asyncio.StreamReader(limit=1 << 27)
    await asyncio.get_running_loop().connect_read_pipe(lambda: asyncio.StreamReaderProtocol(reader), sys.stdin)
    operations = Operations()
    # Tasks start in creation order, so the calls keep the order of the commands.
    async with asyncio.TaskGroup() as tasks:
        async for line in reader:
            if (command := json.decode(line))["op"] == "exit":
                return
            tasks.create_task(run_command(operations, command))
        sys.exit()


asyncio.run(main())
