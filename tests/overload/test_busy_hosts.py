"""A cluster whose nodes share few cores, as on a fleet's machines, recovers from a fault and limits an overload."""

import json
import os
import random
import subprocess
from pathlib import Path

import pytest

from harness import RELEASE_EXECUTABLE, require, run_shell

# Each node gets 5 ms of CPU time a second, as on the measured fleet.
DENSE_CLUSTER = "--nodes 200 --nodes-per-host 10 --shards 32 --groups 4000 --base-port 10000 --downtime 2s"
SEND_RATE = 50


def run_benchmark(directory: Path, node_core_count: int, arguments: str):
    """Returns the report's last phase. A cold start that does not settle fails in an assertion too."""
    cores = [str(core) for core in random.choices(sorted(os.sched_getaffinity(0)), k=node_core_count)]
    arguments += f" --node-cpus {','.join(cores)} --driver-poll-interval 2ms --setup-timeout 40s"
    arguments += f" --dir {directory}/nodes --node-argument=--runtime-dir={directory}"
    run_shell(f"mount -t tmpfs tmpfs {directory}")
    try:
        command = [str(RELEASE_EXECUTABLE), "bench", "--json", *arguments.split()]
        result = subprocess.run(command, capture_output=True, text=True, check=False)
    finally:
        run_shell(f"umount --lazy {directory}")
    assert "waited 40s for" not in result.stderr, result.stderr[-1000:]
    require(result.stdout.startswith("{"), f"the benchmark has printed no report: {result.stderr[-1000:]}")
    return json.loads(result.stdout)["phases"][-1]


def measure_send_rate_after_restart(directory: Path, restart_share: str, recovery_timeout_s: int) -> float:
    """Returns the acknowledged sends per second in the 5 s that follow the restarted nodes' `recovery_timeout_s`."""
    phases = [
        f"name=restart,duration=2s,restart-share={restart_share}",
        f"name=recovery,duration={recovery_timeout_s + 1}s",
        "name=after,duration=5s",
    ]
    arguments = " ".join(f"--phase={phase},rate={SEND_RATE}" for phase in phases)
    phase = run_benchmark(directory, 1, f"{DENSE_CLUSTER} --drain-timeout 5s {arguments}")
    return phase["sends_per_second"]


@pytest.mark.known_issue(1001, is_intermittent=True)
@pytest.mark.usefixtures("namespaces")
def test_dense_cluster_serves_soon_after_restart_of_all_nodes(tmp_path):
    assert measure_send_rate_after_restart(tmp_path, "100%", 12) >= 0.9 * SEND_RATE


@pytest.mark.known_issue(1002, is_intermittent=True)
@pytest.mark.usefixtures("namespaces")
def test_dense_cluster_serves_soon_after_restart_of_many_nodes(tmp_path):
    assert measure_send_rate_after_restart(tmp_path, "30%", 10) >= 0.99 * SEND_RATE


@pytest.mark.known_issue(1005, is_intermittent=True)
@pytest.mark.usefixtures("namespaces")
def test_overloaded_large_group_reaches_its_last_member(tmp_path):
    cluster = "--nodes 50 --groups 300 --large-groups 50,50,35"
    phase = run_benchmark(
        tmp_path, 1, f"{cluster} --rate 1500 --large-group-rate 500 --duration 12s --drain-timeout 25s"
    )
    delay = phase["delivery_to_last_undisturbed_member"]
    assert delay is not None
    assert delay["infinite_count"] == 0, delay
    assert delay["p99_ms"] < 8000, delay
