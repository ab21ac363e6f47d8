"""R13, R19, B5: 50 members can read a history at the same time from storage nodes with 100 Mbit/s.

Each reads 8 MiB, one page at a time, with `limit` 1,024 and the default timeout. A round of 50 pages takes 4.5 s on the
link. With --control, they ask for pages of 8 messages over the same link.
"""

import asyncio
import os
import time

from support import encode_payload, run_test

READER_COUNT = int(os.environ.get("READER_COUNT", 50))
PAGE_COUNT = 8
PAGE_MESSAGE_COUNT = 256


async def read_history(reader, is_control):
    """Returns the number of messages that `reader` has read, and the code of the error that has ended the read."""
    after, message_count = 0, 0
    while after is not None:
        path = f"/v1/groups/archive/messages?after={after}&limit={8 if is_control else 1024}"
        status, page = await reader.request("GET", path)
        if status != 200:
            return message_count, page["code"]
        after, message_count = page["next_after"], message_count + len(page["messages"])
    return message_count, None


async def test_history_reads(cluster, is_control):
    nodes = await cluster.start_nodes(5, READER_COUNT)
    readers = nodes[5:]
    stream = await nodes[0].open_stream()
    await stream.call("create", group="archive", history_ms=3_600_000, admins=[node.peer_id for node in readers])
    payload = encode_payload("x" * 4096)
    for _ in range(PAGE_COUNT):
        calls = [stream.call("send", group="archive", payload=payload) for _ in range(PAGE_MESSAGE_COUNT)]
        await asyncio.gather(*calls)
    await asyncio.sleep(2)
    cluster.limit_bandwidth(readers, 100_000)
    start_time = time.monotonic()
    results = await asyncio.gather(*(read_history(reader, is_control) for reader in readers))
    duration_s, link_bytes = time.monotonic() - start_time, cluster.get_link_bytes()
    message_count = sum(count for count, _ in results)
    print(f"{message_count >> 8} MiB read in {duration_s:.0f} s; the link has carried {link_bytes >> 20} MiB")
    return {"failed_reader_count": 0}, {"failed_reader_count": sum(code is not None for _, code in results)}


run_test(test_history_reads)
