"""Measures the latency of groups whose members share a site, with a home site and without one.

Usage: PYTHONPATH=tests .venv/bin/python bench/home_sites.py LISTCAST_EXECUTABLE PARENT_DIRECTORY

It needs root. Three sites with round trips of 30, 60 and 80 ms each have two storage nodes, a sender and a receiver.
"""

import argparse
import asyncio
import json
import statistics
import tempfile
import time
from pathlib import Path

from harness import Cluster, Router
from harness.links import delay_sites
from harness.namespaces import enter_new_namespaces
from harness.polling import wait_until_async
from harness.traffic import Application, Traffic

SITES = ["a", "b", "c"]
ROUND_TRIPS_S = {("a", "b"): 0.030, ("a", "c"): 0.060, ("b", "c"): 0.080}
GROUPS_PER_SITE = 24
SEND_INTERVAL_S = 0.02
# The controllers measure the round trips, and then move the replicas.
PLACEMENT_SECONDS = 15


async def measure_send(sender: Application, receiver: Application, group: str) -> float:
    """Returns the milliseconds from a send to its delivery."""
    start_time, answer = time.monotonic(), await sender.send_message(group, 200)
    assert answer["type"] == "result", answer
    while receiver.cursors.get(group, 0) < answer["sequence"]:
        await asyncio.sleep(0.0005)
    return 1000 * (time.monotonic() - start_time)


async def measure_site(members: list[Application], groups: list[str], send_count: int) -> dict[str, float]:
    sender, receiver = members
    sends = []
    for index in range(send_count):
        sends.append(asyncio.create_task(measure_send(sender, receiver, groups[index % len(groups)])))
        await asyncio.sleep(SEND_INTERVAL_S)
    percentiles = statistics.quantiles(await asyncio.gather(*sends), n=100)
    return {"p50_ms": round(percentiles[49], 1), "p99_ms": round(percentiles[98], 1)}


async def run_benchmark(cluster: Cluster, prefixes: list[str], send_count: int) -> None:
    traffic = Traffic(cluster)
    node_sites = {
        cluster.create_node(is_storage, site=site): site for is_storage in (True, False) for site in 2 * SITES
    }
    with delay_sites(node_sites, ROUND_TRIPS_S):
        await asyncio.to_thread(cluster.start_nodes, cluster.nodes)
        applications = traffic.applications = [Application(traffic, node, True) for node in cluster.member_nodes]
        await asyncio.gather(*(application.wait_until_ready() for application in applications))
        await asyncio.to_thread(cluster.wait_until_settled)
        members = {site: applications[index :: len(SITES)] for index, site in enumerate(SITES)}
        for site in SITES if "home" in prefixes else []:
            await asyncio.to_thread(
                cluster.nodes[0].run_command, "namespace", "create", f"home/{site}/", "--site", site
            )
        groups = {
            (prefix, site): [f"{prefix}/{site}/{index}" for index in range(GROUPS_PER_SITE)]
            for prefix in prefixes
            for site in SITES
        }
        members_by_group = {group: members[site] for (_, site), names in groups.items() for group in names}
        await asyncio.gather(*(pair[0].create_group(group, pair) for group, pair in members_by_group.items()))
        await asyncio.sleep(PLACEMENT_SECONDS)
        await asyncio.to_thread(cluster.wait_until_settled)
        for run_index in range(3):
            for prefix in prefixes:
                results = await asyncio.gather(
                    *(measure_site(members[site], groups[prefix, site], send_count) for site in SITES)
                )
                print(json.dumps({"run": run_index, "placement": prefix, **dict(zip(SITES, results, strict=True))}))
        await wait_until_async(lambda: not traffic.list_violations(members_by_group), "every delivery", 10)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("executable", type=Path)
    parser.add_argument("parent_directory", type=Path)
    parser.add_argument("--placement", choices=["hash", "home"], action="append", help="default: both, in turn")
    parser.add_argument("--send-count", type=int, default=500, help="per site and run")
    arguments = parser.parse_args()
    with (
        tempfile.TemporaryDirectory(dir=arguments.parent_directory) as directory,
        enter_new_namespaces(),
        Cluster(
            Path(directory), executable=arguments.executable, network=Router(), init_arguments=["--shards", "6"]
        ) as cluster,
    ):
        asyncio.run(run_benchmark(cluster, arguments.placement or ["hash", "home"], arguments.send_count))


if __name__ == "__main__":
    main()
