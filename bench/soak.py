"""Checks on real processes that memory, disk, restart time and latency stay flat over many retention periods.

Usage: PYTHONPATH=tests .venv/bin/python bench/soak.py target/release PARENT_DIRECTORY [--decommission]

It prints a JSON sample for each period, and then compares the means of the last two quarters. The exit code is 1 if
one has grown by over 10%, an operation has failed, or a client has received other sequences than it has sent.
"""

import argparse
import json
import re
import secrets
import statistics
import sys
import tempfile
import threading
import time
from collections import deque
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, suppress
from pathlib import Path

from harness import DRIVER_COMMANDS, Cluster, Driver, Node, get_result, start_host_cluster

MAX_GROWTH = 1.1
MAX_BYTES_PER_DORMANT_MEMBERSHIP = 32
ROSTER_SIZE = 40_000
CLIENT_STEPS_PER_PERIOD = 160
CHURN_STEPS_PER_PERIOD = 100
REPLACEMENTS_PER_STEP = 20
# Ten periods, so that the peer's memberships are dormant when it is decommissioned.
DECOMMISSION_DELAY_STEPS = 10 * CHURN_STEPS_PER_PERIOD
# One in this many departed peers is a process that is killed. The others never connect.
PROCESS_DEPARTURE_INTERVAL = 100
DEPARTURE_GROUPS = [f"departures-{index}" for index in range(20)]

Sample = dict[str, float]


def connect_driver(exit_stack: ExitStack, command: list[str | Path], node: Node) -> Driver:
    driver = Driver(command)
    exit_stack.callback(driver.kill)
    get_result(driver.start_connect(data_directory=str(node.data_directory)))
    return driver


class ClientLoad:
    """Sends to a permanent group, and to groups that it creates and deletes. Each has a member that is absent."""

    def __init__(self, name: str, driver: Driver, peer_id: str) -> None:
        self.name, self.driver, self.peer_id = name, driver, peer_id
        self.latencies: list[float] = []
        self.create_group(name)
        driver.call("subscribe")

    def create_group(self, group: str) -> None:
        self.driver.call("create", group=group, members=[self.peer_id, secrets.token_hex(16)], open=False)

    def run_step(self) -> None:
        session_group = f"session-{secrets.token_hex(8)}"
        self.create_group(session_group)
        sent_sum = 0
        for group in (self.name, session_group):
            start_time = time.monotonic()
            sent_sum += get_result(self.driver.start_send(group, bytes(330), idempotency_key=session_group))
            self.latencies.append(time.monotonic() - start_time)
        self.driver.call("delete", group=session_group)
        received_sum = self.driver.call("consume", count=2)
        assert received_sum == sent_sum, f"{self.name}: expected the sequence sum {sent_sum}, got {received_sum}"

    def take_sample(self) -> Sample:
        latencies, self.latencies = self.latencies, []
        assert len(latencies) > 1, f"{self.name}: only {len(latencies)} sends in a period"
        return {
            f"{self.name}_send_count": len(latencies),
            f"{self.name}_p99_ms": 1000 * statistics.quantiles(latencies, n=100, method="inclusive")[-1],
            f"{self.name}_memory_bytes": get_resident_bytes(self.driver.process_id),
        }


class ChurnLoad:
    """Replaces the oldest members of a roster, and adds peers that are gone for good to `DEPARTURE_GROUPS`."""

    def __init__(self, driver: Driver, cluster: Cluster, should_decommission: bool) -> None:
        self.driver, self.cluster, self.should_decommission = driver, cluster, should_decommission
        self.roster = deque(secrets.token_hex(16) for _ in range(ROSTER_SIZE))
        self.departed_peers: deque[str] = deque()
        self.replacement_count = self.departure_count = 0
        driver.call("create", group="roster", members=list(self.roster), open=False)
        for group in DEPARTURE_GROUPS:
            driver.call("create", group=group, members=[], open=False)

    def replace_members(self) -> None:
        calls = [self.driver.start_send(group, secrets.token_bytes(4000)) for group in ["roster", *DEPARTURE_GROUPS]]
        for _ in range(REPLACEMENTS_PER_STEP):
            self.roster.append(secrets.token_hex(16))
            calls.append(self.driver.start_call("join", group="roster", peer=self.roster[-1]))
            calls.append(self.driver.start_call("leave", group="roster", peer=self.roster.popleft()))
        for call in calls:
            get_result(call)
        self.replacement_count += REPLACEMENTS_PER_STEP

    def add_departed_peer(self) -> None:
        peer_id, node = secrets.token_hex(16), None
        self.departure_count += 1
        try:
            if self.departure_count % PROCESS_DEPARTURE_INTERVAL == 0:
                node = self.cluster.add_member()
                peer_id = node.peer_id
            for call in [self.driver.start_call("join", group=group, peer=peer_id) for group in DEPARTURE_GROUPS]:
                get_result(call)
        finally:
            if node:
                node.kill_process()
        self.departed_peers.append(peer_id)
        if self.should_decommission and len(self.departed_peers) > DECOMMISSION_DELAY_STEPS:
            self.cluster.storage_nodes[0].run_command("peer", "decommission", self.departed_peers.popleft())


def repeat_step(step: Callable[[], None], interval_seconds: float, stop_event: threading.Event) -> None:
    next_time = time.monotonic()
    while not stop_event.wait(next_time - time.monotonic()):
        next_time += interval_seconds
        step()


def get_resident_bytes(process_id: int) -> int:
    return 1024 * int(re.findall(r"VmRSS:\s*(\d+)", Path(f"/proc/{process_id}/status").read_text())[0])


def get_mean_resident_bytes(nodes: list[Node]) -> float:
    return statistics.fmean(get_resident_bytes(node.process.pid) for node in nodes if node.is_running())


def get_disk_bytes(node: Node) -> int:
    byte_count = 0
    for path in node.data_directory.rglob("*"):
        with suppress(FileNotFoundError):
            byte_count += 512 * path.stat().st_blocks
    return byte_count


def sample_nodes(cluster: Cluster) -> Sample:
    """Also kills and restarts the last storage node. The others never restart, so that a leak accumulates."""
    *stable_nodes, restarted_node = cluster.storage_nodes
    sample = {
        "storage_memory_bytes": get_mean_resident_bytes(stable_nodes),
        "member_memory_bytes": get_mean_resident_bytes(cluster.member_nodes),
        "disk_bytes": statistics.fmean(map(get_disk_bytes, stable_nodes)),
        "member_disk_bytes": statistics.fmean(
            get_disk_bytes(node) for node in cluster.member_nodes if node.is_running()
        ),
    }
    restarted_node.kill_process()
    start_time = time.monotonic()
    restarted_node.start()
    return sample | {"restart_ms": 1000 * (time.monotonic() - start_time)}


def check_growth(samples: list[Sample]) -> bool:
    quarter_length = len(samples) // 4
    before, after = (
        {name: statistics.fmean(sample[name] for sample in quarter) for name in samples[0]}
        for quarter in (samples[-2 * quarter_length : -quarter_length], samples[-quarter_length:])
    )
    limits = {name: MAX_GROWTH * value for name, value in before.items() if not name.endswith("_count")}
    limits["disk_bytes"] += MAX_BYTES_PER_DORMANT_MEMBERSHIP * (after["dormant_count"] - before["dormant_count"])
    for name, limit in limits.items():
        verdict = "ok" if after[name] <= limit else "FAILED"
        print(f"{name:26}{before[name]:16,.1f}{after[name]:16,.1f}{after[name] / before[name] - 1:+9.1%} {verdict}")
    return all(after[name] <= limit for name, limit in limits.items())


def run_soak(options: argparse.Namespace, exit_stack: ExitStack) -> list[Sample]:
    directory = Path(exit_stack.enter_context(tempfile.TemporaryDirectory(dir=options.parent_directory)))
    cluster = exit_stack.enter_context(
        start_host_cluster(directory, executable=options.executable_directory / "listcast")
    )
    cluster.storage_nodes[0].run_command("cluster", "settings", f"--retention={options.retention_seconds}s")
    commands = DRIVER_COMMANDS.copy()
    commands["rust"] = [options.executable_directory / "client-driver"]
    churn = ChurnLoad(connect_driver(exit_stack, commands["rust"], cluster.add_member()), cluster, options.decommission)
    clients = []
    for name, command in commands.items():
        node = cluster.add_member()
        clients.append(ClientLoad(name, connect_driver(exit_stack, command, node), node.peer_id))

    steps = [(client.run_step, CLIENT_STEPS_PER_PERIOD) for client in clients]
    steps += [(churn.replace_members, CHURN_STEPS_PER_PERIOD), (churn.add_departed_peer, CHURN_STEPS_PER_PERIOD)]
    executor, stop_event = exit_stack.enter_context(ThreadPoolExecutor(len(steps))), threading.Event()
    exit_stack.callback(stop_event.set)
    tasks = [executor.submit(repeat_step, step, options.retention_seconds / count, stop_event) for step, count in steps]
    samples = []
    for _ in range(options.periods):
        time.sleep(options.retention_seconds)
        for task in tasks:
            if task.done():
                task.result()
        dormant_count = len(churn.departed_peers) * len(DEPARTURE_GROUPS)
        sample: Sample = {"dormant_count": dormant_count, "replacement_count": churn.replacement_count}
        for client in clients:
            sample |= client.take_sample()
        samples.append(sample | sample_nodes(cluster))
        counters = cluster.storage_nodes[0].get_json("/v1/status")["counters"]
        print(json.dumps(samples[-1] | {"counters": counters}), flush=True)
    return samples


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("executable_directory", type=Path, help="contains listcast and client-driver")
    parser.add_argument("parent_directory", type=Path, help="receives a temporary directory for the nodes' data")
    parser.add_argument("--decommission", action="store_true", help="decommission each departed peer")
    parser.add_argument("--retention-seconds", type=int, default=8, help="a longer one lowers the rates")
    parser.add_argument("--periods", type=int, default=50)
    options = parser.parse_args()
    if options.periods < 4:
        parser.error(f"--periods must be at least 4, got {options.periods}")
    with ExitStack() as exit_stack:
        samples = run_soak(options, exit_stack)
    sys.exit(not check_growth(samples))


if __name__ == "__main__":
    main()
