"""Pages arrive within their timeout on a slow link."""

import asyncio
from concurrent.futures import ThreadPoolExecutor

from harness.links import limit_shared_downlink


async def test_first_pages_of_16_readers_arrive_through_one_slow_link(traffic):
    """The link has 10 Mbit/s. Each reader asks for 1,024 messages of 4 KiB, with the default timeout."""
    admin, *_ = await traffic.start_storage(3)
    readers = [application.node for application in await traffic.start_members(16)]
    await admin.create_group("archive", [], history_ms=3_600_000, admins=[reader.peer_id for reader in readers])
    await asyncio.gather(*(admin.send_message("archive", 4096) for _ in range(256)))
    limit_shared_downlink(readers, 10_000)
    path = "/v1/groups/archive/messages?after=0&limit=1024"
    with ThreadPoolExecutor(len(readers)) as executor:
        statuses = list(executor.map(lambda reader: reader.send_http("GET", path)[0], readers))
    assert statuses == [200] * len(readers)
