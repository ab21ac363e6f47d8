"""The host of a match, or its standby. The standby takes over from a silent host, which may be only paused.

Both start as admins of the match. Replacing the admins has one winner, and ends every right of the other. Each tick is
sent with its expected sequence, so a host never builds on a state that it has not seen.

The winner then removes the other from the match. It may crash in between, so it first saves the earlier admins as those
of a second group, the takeover record.
"""

import argparse
import asyncio
import hashlib
import secrets
import sys
from collections.abc import Awaitable, Callable, Iterator
from contextlib import contextmanager, suppress
from functools import partial
from typing import TypeVar

import listcast

TICK_INTERVAL = 0.05
HOST_TIMEOUT = 1.0
RETRY_DELAY = 0.1

Result = TypeVar("Result")


async def retry_operation(start_operation: Callable[[], Awaitable[Result]]) -> Result:
    """Repeats an idempotent operation through an outage of the node or of the match's shard."""
    while True:
        try:
            return await start_operation()
        except listcast.OperationError as error:
            if error.outcome == "refused" and error.code not in ("unavailable", "overloaded"):
                raise
            print(f"retrying: {error}", file=sys.stderr)
        await asyncio.sleep(RETRY_DELAY)


class TickReader:
    """Follows the match. `last_sequence` is the last tick that this peer has seen."""

    def __init__(self, client: listcast.Client, subscription: listcast.Subscription, match: str, cursor: int) -> None:
        self._client, self._subscription, self._match, self.last_sequence = client, subscription, match, cursor

    async def read_event(self, max_silence: float | None = None) -> None:
        async with asyncio.timeout(max_silence):
            while (event := await self._subscription.receive()).group != self._match:
                pass
        if isinstance(event, listcast.Message):
            self.last_sequence = event.sequence
        elif isinstance(event, listcast.Gap) and event.reason == "acknowledged":
            self.last_sequence = event.last_sequence
        elif isinstance(event, listcast.Gap):
            sys.exit(f"ticks {event.first_sequence} to {event.last_sequence} are lost: {event.reason}")
        elif isinstance(event, listcast.Left) and event.last_sequence >= self.last_sequence:
            self._client.ack_message(event)
            # The event may be of an earlier membership, or match, that the present one follows without a missed tick.
            if await read_cursor(self._client, self._match) > self.last_sequence:
                raise listcast.RefusedError("not_member", f"this peer was removed from {self._match!r}")
            return
        self._client.ack_message(event)

    async def wait_for_silence(self) -> None:
        with suppress(TimeoutError):
            while True:
                await self.read_event(HOST_TIMEOUT)


async def read_cursor(client: listcast.Client, match: str) -> int:
    """Returns the sequence after which this peer receives the match's ticks."""
    after = None
    while True:
        page = await retry_operation(partial(client.list_members, match, after=after))
        for member in page.members:
            if member.peer_id == client.peer_id:
                return max(member.cursor, member.first_sequence - 1)
        if (after := page.next_after) is None:
            raise listcast.RefusedError("not_member", f"this peer is not a member of {match!r}")


async def describe_group(client: listcast.Client, group: str) -> listcast.GroupInfo:
    return await retry_operation(partial(client.describe_group, group))


@contextmanager
def suppress_refusal(code: str) -> Iterator[None]:
    try:
        yield
    except listcast.RefusedError as error:
        if error.code != code:
            raise


def format_record_name(client: listcast.Client, match: str) -> str:
    return f"takeover/{client.peer_id}/{hashlib.sha256(match.encode()).hexdigest()}"


async def save_takeover_record(client: listcast.Client, match: str, admins: list[str]) -> None:
    record = format_record_name(client, match)
    with suppress_refusal("group_exists"):
        await retry_operation(partial(client.create_group, record))
    await retry_operation(partial(client.replace_admins, record, {*admins, client.peer_id}))


async def resolve_takeover_record(client: listcast.Client, match: str) -> None:
    """Removes the earlier admins from the match if this peer has replaced them, and deletes the record."""
    record = format_record_name(client, match)
    with suppress_refusal("group_not_found"):
        earlier_admins = (await describe_group(client, record)).admins
        if (await describe_group(client, match)).admins == [client.peer_id]:
            for peer in set(earlier_admins) - {client.peer_id}:
                await retry_operation(partial(client.leave, match, peer=peer))
        await retry_operation(partial(client.delete_group, record))


async def replace_silent_host(client: listcast.Client, match: str, reader: TickReader) -> None:
    """Waits for another silence if the admins have changed. A standby that has lost is no admin, and is refused."""
    while True:
        admins = (await describe_group(client, match)).admins
        await save_takeover_record(client, match, admins)
        await reader.wait_for_silence()
        # A conflict may be with an attempt whose outcome was unknown, and the loser of a takeover is no admin.
        with suppress_refusal("admins_conflict"), suppress_refusal("forbidden"):
            await retry_operation(partial(client.replace_admins, match, [client.peer_id], expected_admins=admins))
        await resolve_takeover_record(client, match)
        admins = (await describe_group(client, match)).admins
        if admins == [client.peer_id]:
            return
        if client.peer_id not in admins:
            raise listcast.RefusedError("forbidden", f"this peer is no admin of {match!r}")


async def become_host(client: listcast.Client, match: str, is_standby: bool) -> int:
    """Returns the last tick, once this peer has seen it."""
    # An earlier process may have ended during its takeover.
    await resolve_takeover_record(client, match)
    cursor = await read_cursor(client, match)
    async with await retry_operation(partial(client.subscribe, cursors={match: cursor})) as subscription:
        reader = TickReader(client, subscription, match, cursor)
        if is_standby:
            await replace_silent_host(client, match, reader)
        # The silence may have been that of this peer's own node.
        last_sequence = (await describe_group(client, match)).last_sequence
        while reader.last_sequence < last_sequence:
            await reader.read_event()
        return reader.last_sequence


async def send_ticks(client: listcast.Client, match: str, seen_sequence: int) -> None:
    run_id = secrets.token_hex(8)
    while True:
        sequence = seen_sequence + 1
        # Without the key, the retry of a saved tick would conflict with that tick.
        key, payload = f"{run_id}-{sequence:016x}", f"tick {sequence}"
        send_tick = partial(client.send, match, payload, idempotency_key=key, expected_sequence=sequence)
        # The result is above `sequence` if the match has skipped sequences.
        seen_sequence = await retry_operation(send_tick)
        print(f"sent tick {seen_sequence}", flush=True)
        await asyncio.sleep(TICK_INTERVAL)


async def run_host(data_directory: str, match: str, is_standby: bool) -> None:
    limits = listcast.Limits(acks_membership_events=False)
    async with await listcast.connect(data_directory=data_directory, limits=limits) as client:
        try:
            await send_ticks(client, match, await become_host(client, match, is_standby))
        except listcast.RefusedError as error:
            if error.code == "group_not_found":
                sys.exit(f"the match {match!r} does not exist")
            if error.code not in ("forbidden", "not_member", "sequence_conflict"):
                raise
            print("another peer is the host")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("data_directory", help="the data directory of a running node")
    parser.add_argument("match", help="a group that has the host and the standby as members and admins")
    parser.add_argument("--standby", action="store_true", help="wait until the host is silent")
    options = parser.parse_args()
    asyncio.run(run_host(options.data_directory, options.match, options.standby))


if __name__ == "__main__":
    main()
