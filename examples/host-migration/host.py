"""The host of a match, or its standby. The standby takes over from a silent host, which may be only paused.

Both start as admins of the match. Replacing the admins has one winner, and ends every right of the other. Each tick is
sent with its expected sequence, so a host never builds on a state that it has not seen.
"""

import argparse
import asyncio
import itertools
from contextlib import suppress

import listcast

TICK_INTERVAL = 0.05
HOST_TIMEOUT = 1.0


async def wait_for_silence(client: listcast.Client, match: str) -> None:
    with suppress(TimeoutError):
        async with await client.subscribe() as subscription, asyncio.timeout(HOST_TIMEOUT) as timeout:
            async for event in subscription:
                if event.group == match:
                    client.ack_message(event)
                    timeout.reschedule(asyncio.get_running_loop().time() + HOST_TIMEOUT)


async def send_ticks(client: listcast.Client, match: str) -> None:
    for sequence in itertools.count((await client.describe_group(match)).last_sequence + 1):
        await client.send(match, f"tick {sequence}", expected_sequence=sequence)
        print(f"sent tick {sequence}", flush=True)
        await asyncio.sleep(TICK_INTERVAL)


async def run_host(data_directory: str, match: str, is_standby: bool) -> None:
    async with await listcast.connect(data_directory=data_directory) as client:
        try:
            if is_standby:
                admins = (await client.describe_group(match)).admins
                await wait_for_silence(client, match)
                await client.replace_admins(match, [client.peer_id], expected_admins=admins)
                for peer in set(admins) - {client.peer_id}:
                    await client.leave(match, peer=peer)
            await send_ticks(client, match)
        except listcast.RefusedError as error:
            if error.code not in ("admins_conflict", "forbidden", "not_member", "sequence_conflict"):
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
