"""The first page of each of 16 readers behind one link of 10 Mbit/s must arrive within the default timeout.

Each asks for 1,024 messages of 4 KiB. `--control` asks for 32.
"""

import asyncio

from support import IS_CONTROL, limit_bandwidth, run_script


async def main(cluster) -> bool:
    admin, *_ = await cluster.start_storage(3)
    readers = await cluster.start_members(16)
    admins = [node.peer_id for node in readers]
    await admin.require_operation("create", group="archive", history_ms=3_600_000, admins=admins)
    await asyncio.gather(*(admin.send_message("archive", 4096) for _ in range(256)))
    limit_bandwidth(readers, 10_000)
    path = f"/v1/groups/archive/messages?after=0&limit={32 if IS_CONTROL else 1024}"
    responses = await asyncio.gather(*(reader.send_http("GET", path) for reader in readers))
    error_count = sum(status != 200 for status, _ in responses)
    print(f"expected: 0 errors\nactual:   {error_count}")
    return error_count > 0


run_script(main)
