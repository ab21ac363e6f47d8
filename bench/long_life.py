"""Measures, on real processes, what full disks, large backlogs and long absences cost. See journal/bounded-state.md.

Usage: PYTHONPATH=tests .venv/bin/python bench/long_life.py LISTCAST_EXECUTABLE PARENT_DIRECTORY SCENARIO...

`full-disk` mounts file systems in memory, so run it under `unshare --map-root-user --mount`.
"""

import argparse
import asyncio
import itertools
import secrets
import statistics
import subprocess
import tempfile
import time
from collections.abc import Awaitable, Iterable
from contextlib import ExitStack, suppress
from pathlib import Path

import listcast
from soak import get_disk_bytes, get_mean_resident_bytes

from harness import Cluster, Node, wait_until

MEBIBYTE = 1 << 20
PAYLOAD = bytes(4000)
PIPELINE_LENGTH = 900


def create_peer_ids(count: int) -> list[str]:
    return [secrets.token_hex(16) for _ in range(count)]


def sum_counter(nodes: list[Node], name: str) -> int:
    return sum(node.get_json("/v1/status")["counters"][name] for node in nodes)


async def run_calls(calls: Iterable[Awaitable[object]]) -> None:
    remaining_calls = iter(calls)
    while batch := list(itertools.islice(remaining_calls, PIPELINE_LENGTH)):
        for result in await asyncio.gather(*batch, return_exceptions=True):
            if isinstance(result, BaseException):
                raise result


async def send_mebibytes(client: listcast.Client, group: str, count: int) -> None:
    await run_calls(client.send(group, PAYLOAD) for _ in range(count * MEBIBYTE // len(PAYLOAD)))


async def measure_recovery(client: listcast.Client, group: str) -> float:
    """Returns the seconds until `group` accepts a send."""
    start_time = time.monotonic()
    async with asyncio.timeout(60):
        while True:
            with suppress(listcast.OperationError):
                await client.send(group, PAYLOAD)
                return time.monotonic() - start_time
            await asyncio.sleep(0.05)


async def measure_send_millis(client: listcast.Client, group: str) -> float:
    latencies = []
    for _ in range(200):
        start_time = time.monotonic()
        await client.send(group, b"x")
        latencies.append(1000 * (time.monotonic() - start_time))
    return statistics.median(latencies)


def describe_restart(node: Node) -> str:
    resident_bytes = get_mean_resident_bytes([node])
    node.kill_process()
    start_time = time.monotonic()
    node.start()
    return (
        f"{resident_bytes / MEBIBYTE:.0f} MiB of memory, {get_mean_resident_bytes([node]) / MEBIBYTE:.0f} after a "
        f"restart of {time.monotonic() - start_time:.2f} s, {sum_counter([node], 'storage_row_bytes'):,} segment bytes"
    )


async def run_quota(cluster: Cluster, client: listcast.Client) -> None:
    other_groups = [f"other-{index}" for index in range(64)]
    await run_calls(client.create_group(group, members=create_peer_ids(1)) for group in ["large", *other_groups])
    with suppress(listcast.RefusedError):
        await send_mebibytes(client, "large", 200)
    print(f"refused at {(await client.describe_group('large')).retained_bytes / MEBIBYTE:.0f} MiB")
    await run_calls(client.send(group, bytes(330)) for group in other_groups * 80)
    copy_count = sum_counter(cluster.storage_nodes, "shard_installed_copy_count")
    await asyncio.sleep(90)
    copy_count = sum_counter(cluster.storage_nodes, "shard_installed_copy_count") - copy_count
    full_count = len(cluster.storage_nodes[0].get_json("/v1/cluster")["storage_full_peers"])
    print(f"no other send was refused; {copy_count} copies in 90 s; the status lists {full_count} full peers")
    await client.purge_group("large")
    print(f"the group accepts sends {await measure_recovery(client, 'large'):.1f} s after a purge")


async def run_full_disk(cluster: Cluster, client: listcast.Client) -> None:
    await client.create_group("large", members=[client.peer_id])
    await send_mebibytes(client, "large", 100)
    node = cluster.storage_nodes[-1]
    node.kill_process()
    await run_calls(client.send("large", b"xx") for _ in range(10))
    node.start()
    cluster.wait_until_settled()
    print(f"a restart with 100 MiB copied {sum_counter([node], 'shard_received_copy_bytes')} bytes")
    with suppress(listcast.RefusedError):
        await send_mebibytes(client, "large", 200)
    await asyncio.sleep(5)
    info = await client.describe_group("large")
    for node in cluster.storage_nodes:
        with suppress(OSError), (node.data_directory / "filler").open("wb", buffering=0) as filler:
            while True:
                filler.write(PAYLOAD)
    start_time = time.monotonic()
    await client.ack_durably("large", info.last_sequence)
    await measure_recovery(client, "large")
    wait_until(lambda: sum_counter(cluster.storage_nodes, "storage_full") == 0, "every disk to have room")
    print(f"refused at {info.retained_bytes / MEBIBYTE:.0f} MiB; another program then filled the disks")
    print(f"all have room {time.monotonic() - start_time:.1f} s after the ack")
    await send_mebibytes(client, "large", 20)


async def run_backlog(cluster: Cluster, client: listcast.Client) -> None:
    groups = [f"group-{index}" for index in range(1000)]
    await run_calls(client.create_group(group, members=[client.peer_id]) for group in groups)
    await run_calls(client.send(group, PAYLOAD) for group in groups * 250)
    node = cluster.storage_nodes[-1]
    node.kill_process()
    subprocess.run(["rm", "-r", node.data_directory / "shards"], check=True)
    node.start()
    wait_until(lambda: sum_counter([node], "shard_received_copy_bytes") > 500e6, "half of the copy")
    first_bytes = sum_counter([node], "shard_received_copy_bytes")
    node.kill_process()
    node.start()
    cluster.wait_until_settled()
    second_bytes = sum_counter([node], "shard_received_copy_bytes")
    print(f"of 1,000 MB, {first_bytes / 1e6:.0f} were copied before a SIGKILL and {second_bytes / 1e6:.0f} after it")
    for live_count in (1000, 900, 750, 700, 500, 360, 100, 0):
        await run_calls(client.purge_group(group) for group in groups[live_count:])
        await asyncio.sleep(12)
        print(f"{live_count} MB live: {get_disk_bytes(cluster.storage_nodes[0]) / 1e6:.0f} MB of files")


async def run_roster(cluster: Cluster, client: listcast.Client) -> None:
    peers = create_peer_ids(2_040_000)
    await client.create_group("roster", members=peers[:40_000])
    print(f"a send takes {await measure_send_millis(client, 'roster'):.2f} ms")
    pairs = zip(peers, peers[40_000:], strict=False)
    await run_calls(
        call for old, new in pairs for call in (client.join("roster", peer=new), client.leave("roster", peer=old))
    )
    print(f"after 2 million replacements: {await measure_send_millis(client, 'roster'):.2f} ms")
    print(describe_restart(cluster.storage_nodes[-1]))


async def run_sessions(client: listcast.Client, group_count: int, member_count: int) -> None:
    def start_calls(group: str) -> list[Awaitable[object]]:
        members = create_peer_ids(member_count)
        return [client.create_group(group, members=members), client.send(group, b"x"), client.delete_group(group)]

    await run_calls(call for index in range(group_count) for call in start_calls(f"session-{index}"))


async def run_deleted_groups(cluster: Cluster, client: listcast.Client) -> None:
    cluster.storage_nodes[0].run_command("cluster", "settings", "--retention=30s")
    await run_sessions(client, 1_000_000, 1)
    await asyncio.sleep(45)
    print(f"{sum_counter(cluster.storage_nodes, 'shard_groups')} of a million groups are in memory")
    archived_count = sum_counter(cluster.storage_nodes, "shard_archived_recipients")
    print(f"{archived_count} archived: {describe_restart(cluster.storage_nodes[0])}")


async def run_deleted_names(_cluster: Cluster, client: listcast.Client) -> None:
    await run_sessions(client, 500_000, 0)
    print("500,000 names were created and deleted without a refusal")


async def run_admins(_cluster: Cluster, client: listcast.Client) -> None:
    for admin_count in (20_000, 199_999):
        group, peers, start_time = str(admin_count), create_peer_ids(admin_count), time.monotonic()
        await client.create_group(group)
        await run_calls(client.set_admin(group, peer, True) for peer in peers)
        print(f"{admin_count} grants took {time.monotonic() - start_time:.1f} s")


async def run_dormant(cluster: Cluster, client: listcast.Client) -> None:
    cluster.storage_nodes[0].run_command("cluster", "settings", "--retention=1s")
    await client.create_group("empty")
    for round_number in range(4):
        for group in (f"dormant-{round_number}-{index}" for index in range(100)):
            await client.create_group(group, members=create_peer_ids(10_000))
            await client.send(group, b"x")
        await asyncio.sleep(25)
        # These sends cause a checkpoint.
        await send_mebibytes(client, "empty", 100)
        retained_count, archived_count = (
            sum_counter(cluster.storage_nodes, f"shard_{name}") for name in ("retained_messages", "archived_recipients")
        )
        print(f"{archived_count} dormant, {retained_count} retained: {describe_restart(cluster.storage_nodes[0])}")


# The scenario, its number of nodes, and their arguments.
SCENARIOS = {
    "quota-5": (run_quota, 5, ["--disk-quota=128MiB"]),
    "quota-8": (run_quota, 8, ["--disk-quota=128MiB"]),
    "full-disk": (run_full_disk, 3, []),
    "backlog": (run_backlog, 3, []),
    "roster": (run_roster, 1, []),
    "deleted-groups": (run_deleted_groups, 1, []),
    "deleted-names": (run_deleted_names, 1, ["--disk-quota=8MiB"]),
    "admins": (run_admins, 1, []),
    "dormant": (run_dormant, 1, []),
}


async def run_scenario(name: str, options: argparse.Namespace, exit_stack: ExitStack) -> None:
    scenario, node_count, node_arguments = SCENARIOS[name]
    directory = Path(exit_stack.enter_context(tempfile.TemporaryDirectory(dir=options.parent_directory)))
    init_arguments = [f"--replicas={min(node_count, 5)}"]
    cluster = exit_stack.enter_context(Cluster(directory, init_arguments=init_arguments, executable=options.executable))
    cluster.add_nodes(min(node_count, 5), 0, node_arguments, 200 if scenario is run_full_disk else None)
    for _ in range(5, node_count):
        cluster.add_node(arguments=node_arguments)
    async with await listcast.connect(data_directory=cluster.storage_nodes[0].data_directory) as client:
        await scenario(cluster, client)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("executable", type=Path)
    parser.add_argument("parent_directory", type=Path, help="receives a temporary directory for the nodes' data")
    parser.add_argument("scenarios", nargs="+", choices=SCENARIOS)
    options = parser.parse_args()
    for name in options.scenarios:
        print(f"== {name}")
        with ExitStack() as exit_stack:
            asyncio.run(run_scenario(name, options, exit_stack))


if __name__ == "__main__":
    main()
