"""Measures sends to other groups while connections to one node pipeline 4 KB sends to one group.

Usage: PYTHONPATH=tests .venv/bin/python bench/isolation.py LISTCAST_EXECUTABLE PARENT_DIRECTORY

The control floods a second cluster, which shares only the machine's cores and disk with the measured one.
"""

import argparse
import asyncio
import itertools
import json
import statistics
import tempfile
import time
from concurrent.futures import ProcessPoolExecutor
from contextlib import ExitStack, suppress
from pathlib import Path

from websockets.frames import Frame, Opcode
from websockets.sync.client import connect

from harness import Cluster, Node, encode_payload, start_host_cluster

PHASE_SECONDS = 4
WARMUP_SECONDS = 0.5
PROBE_PAUSE_SECONDS = 0.002
FLOODED_GROUP = "flooded"
# Enough for some to share the flooded group's shard.
PROBE_GROUPS = [f"probe-{index}" for index in range(32)]


def encode_send(group: str, payload_bytes: int) -> str:
    return json.dumps({"op": "send", "id": 1, "group": group, "payload": encode_payload(bytes(payload_bytes))})


async def flood_connection(address: str, token: str) -> None:
    """Writes encoded frames as fast as the node reads them. A client library would limit the calls in flight."""
    reader, writer = await asyncio.open_connection(*address.split(":"))
    writer.write(
        f"GET /v1/stream HTTP/1.1\r\nHost: {address}\r\nAuthorization: Bearer {token}\r\nConnection: Upgrade\r\n"
        f"Upgrade: websocket\r\nSec-WebSocket-Version: 13\r\nSec-WebSocket-Key: {'A' * 22}==\r\n\r\n".encode()
    )
    response = await reader.readuntil(b"\r\n\r\n")
    assert response.startswith(b"HTTP/1.1 101"), response
    frames = 16 * Frame(Opcode.TEXT, encode_send(FLOODED_GROUP, 4000).encode()).serialize(mask=True)

    async def discard_answers() -> None:
        while await reader.read(1 << 20):
            pass

    reader_task = asyncio.create_task(discard_answers())
    with suppress(TimeoutError):
        async with asyncio.timeout(WARMUP_SECONDS + PHASE_SECONDS):
            while True:
                writer.write(frames)
                await writer.drain()
                await asyncio.sleep(0)
    reader_task.cancel()
    writer.transport.abort()


def run_flood(address: str, token: str, connection_count: int) -> None:
    async def run_connections() -> None:
        await asyncio.gather(*(flood_connection(address, token) for _ in range(connection_count)))

    asyncio.run(run_connections())


def run_probe(address: str, token: str) -> str:
    """Sends to each probe group in turn, with one call in flight, and describes the latencies."""
    latencies: list[float] = []
    groups, error_count = itertools.cycle(PROBE_GROUPS), 0
    headers = {"Authorization": f"Bearer {token}"}
    with connect(f"ws://{address}/v1/stream", additional_headers=headers, proxy=None) as connection:
        time.sleep(WARMUP_SECONDS)
        deadline = time.monotonic() + PHASE_SECONDS
        while (start_time := time.monotonic()) < deadline:
            connection.send(encode_send(next(groups), 100))
            error_count += json.loads(connection.recv())["type"] == "error"
            latencies.append(1000 * (time.monotonic() - start_time))
            time.sleep(PROBE_PAUSE_SECONDS)
    median, p99 = statistics.median(latencies), sorted(latencies)[len(latencies) * 99 // 100]
    return f"{error_count:4} of {len(latencies):4} failed, p50 {median:5.1f} ms, p99 {p99:5.1f} ms"


def run_phase(label: str, cluster: Cluster, flooded_node: Node, connection_count: int) -> None:
    path = f"/v1/groups/{FLOODED_GROUP}"
    first_sequence = flooded_node.get_json(path)["last_sequence"]
    with ProcessPoolExecutor(3) as executor:
        flood = executor.submit(run_flood, flooded_node.api_address, flooded_node.read_token(), connection_count)
        probes = [executor.submit(run_probe, node.api_address, node.read_token()) for node in cluster.storage_nodes[:2]]
        flood.result()
        same_node, other_node = (probe.result() for probe in probes)
    # The flood's queued calls finish before the next phase.
    time.sleep(1)
    rate = (flooded_node.get_json(path)["last_sequence"] - first_sequence) / (WARMUP_SECONDS + PHASE_SECONDS)
    print(f"{label:15}{rate:6.0f} sends/s | same node: {same_node} | other node: {other_node}", flush=True)


def start_cluster(options: argparse.Namespace, exit_stack: ExitStack) -> Cluster:
    directory = Path(exit_stack.enter_context(tempfile.TemporaryDirectory(dir=options.parent_directory)))
    cluster = exit_stack.enter_context(start_host_cluster(directory, executable=options.executable))
    for group in [FLOODED_GROUP, *PROBE_GROUPS]:
        cluster.storage_nodes[0].call_route("PUT", f"/v1/groups/{group}", b"{}")
        cluster.storage_nodes[0].call_route("PUT", f"/v1/groups/{group}/admins/{cluster.storage_nodes[1].peer_id}")
    return cluster


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("executable", type=Path)
    parser.add_argument("parent_directory", type=Path, help="receives temporary directories for the nodes' data")
    options = parser.parse_args()
    with ExitStack() as exit_stack:
        cluster, control_cluster = (start_cluster(options, exit_stack) for _ in range(2))
        run_phase("no flood", cluster, cluster.storage_nodes[0], 0)
        run_phase("control", cluster, control_cluster.storage_nodes[0], 12)
        run_phase("1 connection", cluster, cluster.storage_nodes[0], 1)
        run_phase("12 connections", cluster, cluster.storage_nodes[0], 12)


if __name__ == "__main__":
    main()
