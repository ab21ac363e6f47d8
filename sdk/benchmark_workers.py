"""Times CPU-bound Python workers that share a subscription, against a release build of the node.

Usage: PYTHONPATH=tests .venv/bin/python sdk/benchmark_workers.py
"""

import asyncio
import multiprocessing
import tempfile
import time
from multiprocessing.sharedctypes import Synchronized
from pathlib import Path

import listcast

from harness import get_executable, start_host_cluster, wait_until

GROUP_COUNT = 40
MESSAGES_PER_GROUP = 300
WORK_SECONDS = 0.001


def run_worker(data_directory: Path, processed_count: "Synchronized[int]") -> None:
    async def consume_events() -> None:
        async with await listcast.connect(data_directory=data_directory) as client:
            async for event in await client.subscribe(shared=True):
                if isinstance(event, listcast.Message):
                    end = time.thread_time() + WORK_SECONDS
                    while time.thread_time() < end:
                        pass
                    with processed_count.get_lock():
                        processed_count.value += 1
                client.ack_message(event)

    asyncio.run(consume_events())


async def send_messages(data_directory: Path) -> None:
    async with await listcast.connect(data_directory=data_directory) as client:
        groups = [f"group-{index}" for index in range(GROUP_COUNT)]
        await asyncio.gather(*(client.create_group(group, members=[client.peer_id]) for group in groups))
        await asyncio.gather(*(client.send(group, b"job") for group in groups * MESSAGES_PER_GROUP))


def measure_rate(worker_count: int) -> float:
    with (
        tempfile.TemporaryDirectory() as directory,
        start_host_cluster(Path(directory), 1, executable=get_executable("listcast", "release")) as cluster,
    ):
        node, processed_count = cluster.storage_nodes[0], multiprocessing.Value("i")
        for _ in range(worker_count):
            multiprocessing.Process(target=run_worker, args=[node.data_directory, processed_count], daemon=True).start()
        wait_until(lambda: node.get_metric("stream_subscribers") == worker_count, "the workers to subscribe")
        start = time.monotonic()
        asyncio.run(send_messages(node.data_directory))
        wait_until(
            lambda: processed_count.value == GROUP_COUNT * MESSAGES_PER_GROUP, "each message to be processed once"
        )
        rate: float = processed_count.value / (time.monotonic() - start)
        for worker in multiprocessing.active_children():
            worker.kill()
        return rate


if __name__ == "__main__":
    for _ in range(3):
        single_rate, shared_rate = measure_rate(1), measure_rate(4)
        print(f"messages/s: 1 worker {single_rate:.0f}, 4 workers {shared_rate:.0f} ({shared_rate / single_rate:.2f}x)")
