"""Measures what TLS, a cluster's token and a namespace's quota cost per send, in CPU time of the nodes.

Usage: PYTHONPATH=tests:sdk/python/src .venv/bin/python bench/api_costs.py, after `cargo build --release -p listcast`.
"""

import asyncio
import json
import statistics
import subprocess
import tempfile
from pathlib import Path

import listcast

from harness import RELEASE_EXECUTABLE, Cluster, Node

ROUND_COUNT = 7
# The payload's size, the sends in flight, and the number of sends.
WORKLOADS = [(100, 1, 1000), (100, 200, 20_000), (4096, 200, 4000)]
CASES = ["plain", "token", "tls", "quota"]


def read_cpu_microseconds(node: Node) -> float:
    paths = Path(f"/proc/{node.process.pid}/task").glob("*/schedstat")
    return sum(int(path.read_text().split()[0]) for path in paths) / 1000


async def send_messages(client: listcast.Client, group: str, payload_bytes: int, depth: int, send_count: int) -> None:
    for _ in range(send_count // depth):
        await asyncio.gather(*(client.send(group, bytes(payload_bytes)) for _ in range(depth)))


async def measure_cases(cluster: Cluster, certificate_file: Path, key_file: Path) -> None:
    storage_node = cluster.add_node()
    node = cluster.add_member(arguments=["--tls-cert", certificate_file, "--tls-key", key_file])
    tls_address = json.loads((node.data_directory / "addresses.json").read_text())["api"]
    token = node.run_command("token", "create", "--prefix", "token/", "--rights", "send")
    node.run_command("namespace", "create", "quota/", "--max-bytes", "1TiB")
    clients = {
        "plain": await listcast.connect(node.api_address, node.read_token()),
        "token": await listcast.connect(node.api_address, token),
        "tls": await listcast.connect(f"wss://{tls_address}", node.read_token(), ca_file=certificate_file),
        "quota": await listcast.connect(node.api_address, node.read_token()),
    }
    for case in CASES:
        await clients["plain"].create_group(f"{case}/room")
    for workload in WORKLOADS:
        samples: dict[tuple[str, Node], list[float]] = {}
        for case in CASES * ROUND_COUNT:
            start_times = {peer: read_cpu_microseconds(peer) for peer in (node, storage_node)}
            await send_messages(clients[case], f"{case}/room", *workload)
            for peer, start_time in start_times.items():
                samples.setdefault((case, peer), []).append((read_cpu_microseconds(peer) - start_time) / workload[2])
        print(f"{workload[0]} bytes, {workload[1]} in flight; microseconds per send, median (range)")
        for (case, peer), values in samples.items():
            role = "sender" if peer is node else "primary"
            print(f"  {case:6}{role:8}{statistics.median(values):7.2f} ({min(values):.2f} to {max(values):.2f})")


def main() -> None:
    with tempfile.TemporaryDirectory(dir="/dev/shm") as name:
        directory = Path(name)
        certificate_file, key_file = directory / "node.pem", directory / "node.key"
        command = [
            "openssl",
            "req",
            "-x509",
            "-newkey",
            "rsa:2048",
            "-nodes",
            "-subj",
            "/CN=node",
            "-addext",
            "subjectAltName=IP:127.0.0.1",
        ]
        subprocess.run([*command, "-out", certificate_file, "-keyout", key_file], check=True, capture_output=True)
        with Cluster(directory, init_arguments=["--replicas=1"], executable=RELEASE_EXECUTABLE) as cluster:
            asyncio.run(measure_cases(cluster, certificate_file, key_file))


if __name__ == "__main__":
    main()
