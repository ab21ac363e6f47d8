"""The course of a run: start, load with faults, recovery, and the last deliveries."""

import asyncio
import contextlib
import random
import time
from collections.abc import Awaitable, Callable
from pathlib import Path

from harness import RELEASE_EXECUTABLE, Cluster, HttpError, PrivateLoopback, require
from harness.executables import get_previous_executable

from . import faults, procedures
from .applications import Applications
from .backups import Backups
from .bulk_load import BulkLoad
from .check import check_history
from .devices import Devices
from .erasure import check_erasure
from .injector import Injector
from .nodes import NodeControl
from .options import Options
from .records import History, Record, save_records
from .successors import Succession, rehearse_restore
from .workload import Workload

HISTORY_FILE_NAME = "history.jsonl.xz"
# They show whether a run has reached the mechanisms that start only with a large backlog or load.
COVERAGE_METRICS = {
    "shards",
    "shard_sealed_key_read_total",
    "shard_sealed_read_total",
    "shard_segment_repair_total",
    "shard_segment_rewrite_total",
    "shard_segments",
    "node_thread_start_total",
}

Fault = Callable[[Injector], Awaitable[None]]
# A repeated fault is chosen more often.
PROFILES: dict[str, list[Fault]] = {
    "none": [faults.inject_nothing],
    "process": [
        *[faults.kill_nodes] * 2,
        faults.kill_all_nodes,
        faults.terminate_nodes,
        faults.pause_nodes,
        faults.run_crash_loop,
        faults.stall_application,
        faults.restart_worker,
    ],
    "network": [
        faults.isolate_nodes,
        faults.partition_nodes,
        faults.cut_random_links,
        faults.lose_packets,
        faults.isolate_and_kill_nodes,
    ],
    "slow-primary": [faults.degrade_primary_links, faults.throttle_primary],
    "site": [faults.lose_site],
    "empty-disk": [faults.erase_disk],
    "disk": [faults.erase_disk, faults.roll_back_disk],
    "workers": [faults.replace_worker],
    "absence": [*[faults.stop_member] * 2, faults.stall_application, faults.change_retention],
    "identity": [*[procedures.change_role] * 2, procedures.change_addresses, procedures.drain_and_return_node],
    "recovery": [procedures.recover_cluster, faults.erase_two_disks],
    "topology": [
        procedures.add_nodes,
        *[procedures.drain_nodes] * 2,
        procedures.decommission_node,
        procedures.decommission_node_in_partition,
    ],
    "tokens": [procedures.rotate_team_token],
    "rehearsal": [rehearse_restore],
    "upgrade": [procedures.continue_upgrade],
    "removal": [procedures.outlast_removal],
}


def list_faults(profile_names: str) -> list[Fault]:
    return [fault for name in profile_names.split(",") if name for fault in PROFILES[name]]


async def inject_faults(injector: Injector, end_time: float) -> None:
    """The background faults overlap the others, except while those wait for a healthy cluster."""

    async def inject_background_faults(choices: list[Fault]) -> None:
        while choices and injector.history.get_time() < end_time:
            await asyncio.sleep(random.uniform(0.2, 2))
            if not injector.is_waiting_for_health:
                await random.choice(choices)(injector)

    background = asyncio.create_task(inject_background_faults(list_faults(injector.options.background_faults)))
    while injector.history.get_time() < end_time:
        await asyncio.sleep(random.uniform(0.2, 3))
        injector.check_exits()
        await random.choice(list_faults(injector.options.faults))(injector)
    await background
    await asyncio.gather(*injector.background_tasks)
    for client in injector.applications.clients:
        client.is_stalled = False
    injector.check_exits()


async def wait_for_deliveries(history: History) -> None:
    """They are complete once no event has arrived for 5 s, and the checker misses none."""
    for _ in range(12):
        record_count = len(history.records)
        await asyncio.sleep(5)
        if all(record.get("kind") == "resumption" for record in history.records[record_count:]):
            rules = check_history(history.records).violations
            if not any(rule.endswith("missing at the end") for rule in rules):
                return


async def record_coverage(control: NodeControl, history: History) -> None:
    """Records the highest value that any node has had for each of `COVERAGE_METRICS`, until it is canceled."""
    maximums: dict[str, int] = {}
    history.append_record("coverage", maximums=maximums)
    while True:
        await asyncio.sleep(2 / len(control.active))
        with contextlib.suppress(HttpError):
            metrics = await asyncio.to_thread(random.choice(control.active).get_metrics)
            for name in metrics.keys() & COVERAGE_METRICS:
                maximums[name] = max(maximums.get(name, 0), int(metrics[name]))


async def run_cluster(injector: Injector, exit_stack: contextlib.AsyncExitStack) -> None:
    control, applications, history, options = (
        injector.control,
        injector.applications,
        injector.history,
        injector.options,
    )
    nodes = [
        control.create_node(is_storage)
        for is_storage in [True] * options.storage_count + [False] * options.member_count
    ]
    client_nodes = nodes[options.storage_count - options.storage_client_count :]
    for node in client_nodes:
        node.executable = RELEASE_EXECUTABLE
    control.start_nodes(nodes)
    require(await injector.poll_health(90), "the cluster is not healthy 90 s after its start")
    peers = {node.peer_id: node.name for node in nodes}
    fields = {"retention_ms": options.retention_ms, "has_quota": bool(options.disk_quota), "peers": peers}
    history.append_record("origin", wall_time=time.time(), has_upgrade=bool(options.previous_release), **fields)
    for index, prefix in enumerate(filter(None, options.home_prefixes.split(","))):
        nodes[0].run_command("namespace", "create", prefix, "--site", control.get_site(index))
    await applications.start_clients(client_nodes, options)
    devices = Devices(history, client_nodes[0], control.active, options.device_count)
    exit_stack.push_async_callback(devices.close)
    await devices.start_publishing()
    workload = Workload(applications.clients, applications.managers, options)
    bulk_load = BulkLoad(applications.clients[-2].node, history, options.bulk_message_count)
    bulk_task = asyncio.create_task(bulk_load.send_batches())
    coverage_task = asyncio.create_task(record_coverage(control, history))

    end_time, backups = history.get_time() + options.duration_s, Backups(injector)
    backup_tasks = [backups.take_backups(end_time)] if options.restore_count else []
    await asyncio.gather(inject_faults(injector, end_time), *backup_tasks)

    bulk_task.cancel()
    is_healthy = await injector.require_health()
    succession = Succession(injector) if options.successor and is_healthy else None
    await (succession.save_copy() if succession else asyncio.sleep(2))
    workload.is_running = False
    finished_tasks, pending_tasks = await asyncio.wait(workload.tasks, timeout=100 if is_healthy else 5)
    for task in pending_tasks:
        task.cancel()
    for task in finished_tasks:
        task.result()
    if is_healthy:
        for group in workload.groups:
            await applications.managers[0].start_call("show", group)
        await asyncio.to_thread(bulk_load.check_groups)
        await devices.record_saved_messages()
    coverage_task.cancel()
    await wait_for_deliveries(history)
    if is_healthy:
        await asyncio.to_thread(applications.check_revoked_tokens, control.active)
    if is_healthy and options.erasure_timeout_s:
        await asyncio.to_thread(check_erasure, history, control.active, options.erasure_timeout_s)
    admins = {name: group.admin for name, group in workload.groups.items()}
    if options.restore_count:
        await asyncio.to_thread(backups.record_restored_groups, admins)
    if succession:
        await succession.replace_cluster(admins, devices)


async def record_history(output_directory: Path, options: Options) -> list[Record]:
    """Needs a private network namespace. Leaves the history and the nodes' logs in `output_directory`."""
    random.seed(options.seed)
    history = History()
    applications = Applications(history)
    arguments = ["--retention", f"{options.retention_ms}ms", "--shards", str(options.shard_count)]
    arguments += options.init_arguments.split()
    executable = get_previous_executable(options.previous_release) if options.previous_release else RELEASE_EXECUTABLE
    network = PrivateLoopback()
    with Cluster(output_directory, init_arguments=arguments, executable=executable, network=network) as cluster:
        async with contextlib.AsyncExitStack() as exit_stack:
            exit_stack.callback(save_records, output_directory / HISTORY_FILE_NAME, history.records)
            exit_stack.push_async_callback(applications.close)
            await run_cluster(Injector(NodeControl(cluster, options), applications, history), exit_stack)
    return history.records
