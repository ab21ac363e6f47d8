"""One shard is unavailable. A client keeps sending 300 messages of 4 KiB a second to it, and 50 to a healthy shard.

Promises L6 and F6, and docs/clients.md: "A silent shard delays no other."
With --control, the first rate is 50 a second. `--replicas 1` only makes it easy to stop exactly one shard.
"""

import asyncio
import collections
import time

from support import IS_CONTROL, Cluster, run_check, wait_until

# isort: split
import listcast

SENDS_PER_TICK = 1 if IS_CONTROL else 6
TICK_INTERVAL = 0.02
TICK_COUNT = 1750
MAX_DELAY = 3


async def measure_send(client, group):
    """Returns the outcome and the duration of one send."""
    start_time = time.monotonic()
    try:
        await client.send(group, "hello")
        outcome = "saved"
    except listcast.OperationError as error:
        outcome = error.outcome
    return outcome, time.monotonic() - start_time


async def measure_healthy_sends(node, groups):
    client = await listcast.connect(data_directory=node.data_directory)
    probes = await asyncio.gather(*(client.send(group, "", timeout=2) for group in groups), return_exceptions=True)
    silent_group = next(group for group, probe in zip(groups, probes, strict=True) if not isinstance(probe, int))
    healthy_group = next(group for group, probe in zip(groups, probes, strict=True) if isinstance(probe, int))
    tasks = []
    for _ in range(TICK_COUNT):
        for _ in range(SENDS_PER_TICK):
            client.send(silent_group, bytes(4096)).add_done_callback(lambda future: future.exception())
        tasks.append(asyncio.create_task(measure_send(client, healthy_group)))
        await asyncio.sleep(TICK_INTERVAL)
    await asyncio.to_thread(node.send_message, healthy_group)
    return await asyncio.gather(*tasks)


def detect_bug():
    with Cluster(3, replica_count=1) as cluster:
        node, groups = cluster.add_member(), [f"group-{index}" for index in range(40)]
        wait_until(lambda: node.request_json("/v1/cluster")["shard_count"] >= 3, "the shards to split")
        time.sleep(8)
        wait_until(cluster.is_healthy, "all shards to be healthy")
        for group in groups:
            node.create_group(group, [])
        cluster.nodes[2].stop()
        time.sleep(3)
        results = asyncio.new_event_loop().run_until_complete(measure_healthy_sends(node, groups))
    print(f"expected: each send to the healthy shard is saved within {MAX_DELAY} s")
    print(f"actual: {dict(collections.Counter(outcome for outcome, _ in results))}")
    print(f"seconds taken by every 100th send: {[round(duration, 1) for _, duration in results[::100]]}")
    return any(outcome != "saved" or duration > MAX_DELAY for outcome, duration in results)


run_check(detect_bug)
