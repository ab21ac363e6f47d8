"""Random operations on groups give the answers and deliveries of the reference model, also between faults.

MODEL_SEED, MODEL_ROUND_COUNT, MODEL_SCENARIO_COUNT and MODEL_PROFILES (keys of FAULTS, separated by commas) set the
run. The operations of each failed scenario are written to the test's directory.
"""

import itertools
import os
import random
import shutil
import time
import traceback
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

import pytest
from group_model.calls import UnknownOutcomeError
from group_model.scenario import Scenario

from harness import drop_packets, generate_peer_id, heal_network, poll_until, print_line, require
from harness.mqtt import add_edge

SEED = int(os.environ.get("MODEL_SEED", "1"))
ROUND_COUNT = int(os.environ.get("MODEL_ROUND_COUNT", "5"))
SCENARIO_COUNT = int(os.environ.get("MODEL_SCENARIO_COUNT", "8"))
PROFILES = os.environ.get("MODEL_PROFILES", "members").split(",")
ROUND_OPERATION_COUNT, MAX_LOG_LENGTH = 40, 1600
FAULTS = {
    "none": [],
    "members": ["stop_member", "start_member", "kill_member", "decommission"],
    "aging": ["stop_member", "stop_member", "start_member", "age", "age", "kill_storage"],
    "skips": ["skip", "skip", "seal", "stop_member", "start_member"],
    "overlapping": ["stop_member", "start_member", "split"],
    "disks": ["erase_storage", "erase_storage", "erase_member", "seal", "split", "stop_member", "start_member"],
    "all": [
        *("stop_member", "start_member", "start_member", "kill_storage", "restart_storage", "erase_storage"),
        *("seal", "split", "skip", "age"),
    ],
}


def inject_fault(cluster, fault, generator, runtime_directory, scenarios):
    """Runs between two rounds."""
    storage_node = generator.choice(cluster.storage_nodes)
    running_members = [node for node in cluster.member_nodes[:-1] if node.is_running()]
    if fault in ("stop_member", "kill_member") and len(running_members) > 2:
        node = generator.choice(running_members)
        node.stop_process() if fault == "stop_member" else node.kill_process()
    elif fault == "decommission" and len(running_members) > 2:
        node = generator.choice(running_members)
        node.stop_process()
        cluster.member_nodes[-1].run_command("peer", "decommission", node.peer_id)
        for scenario in filter(None, scenarios):
            scenario.apply_decommission(node.peer_id)
    elif fault == "start_member":
        cluster.start_nodes([node for node in cluster.member_nodes if not node.is_running()])
    elif fault == "kill_storage":
        storage_node.kill_process()
        time.sleep(2)
        storage_node.start()
    elif fault in ("restart_storage", "skip"):
        cluster.kill_nodes(cluster.storage_nodes) if generator.random() < 0.5 else cluster.stop_nodes(
            cluster.storage_nodes
        )
        if fault == "skip":
            for path in runtime_directory.iterdir():
                shutil.rmtree(path)
        cluster.start_nodes(cluster.storage_nodes)
    elif fault in ("erase_storage", "erase_member"):
        node = storage_node if fault == "erase_storage" else generator.choice(running_members)
        node.kill_process()
        node.erase_disk()
        node.start()
        cluster.wait_until_settled()
    elif fault == "age":
        for scenario in filter(None, scenarios):
            for group in scenario.groups:
                scenario.prepare_expiry(group)
        storage_node.run_command("cluster", "settings", "--retention", "1s")
        time.sleep(16)
        storage_node.run_command("cluster", "settings", "--retention", "24h")
        time.sleep(2)
        for scenario in filter(None, scenarios):
            scenario.apply_aging()
    elif fault == "seal":
        groups = [f"filler-{generator.getrandbits(32)}" for _ in range(8)]
        for group in groups:
            storage_node.create_group(group, [], history_ms=3_600_000)
        storage_node.save_messages(groups, 150, 4000)
        time.sleep(3)
    elif fault == "split" and (shard_count := cluster.get_status().get("shard_count")) == 1:
        # Each list of admins adds 3.2 MB to the shard's state, and 64 MiB cause a split.
        admins = [generate_peer_id() for _ in range(199_000)]
        groups = [f"large-{index}" for index in range(23)]
        for group in groups:
            storage_node.send_http("PUT", f"/v1/groups/{group}", {"admins": admins}, timeout_s=60)
        poll_until(lambda: cluster.get_status().get("shard_count", 0) > shard_count, 20)
        for group in groups:
            storage_node.send_http("DELETE", f"/v1/groups/{group}", timeout_s=60)
        print_line("shard count:", cluster.get_status().get("shard_count"))


def inject_overlapping_fault(cluster, generator):
    """Runs during a round. The members' nodes repeat their calls, so no answer may change."""
    time.sleep(generator.uniform(0, 3))
    node, fault = generator.choice(cluster.storage_nodes), generator.choice(["kill", "stop", "pause", "loss", "loss"])
    print_line("overlapping fault:", fault)
    if fault == "loss":
        drop_packets("meta l4proto udp numgen random mod 100 < 10")
        time.sleep(4)
        heal_network()
    elif fault == "pause":
        node.pause_process()
        time.sleep(2.5)
        node.resume_process()
    else:
        node.kill_process() if fault == "kill" else node.stop_process()
        time.sleep(2)
        node.start()


@pytest.mark.timeout(300 + 60 * ROUND_COUNT)
@pytest.mark.parametrize("fault_profile", PROFILES)
def test_groups_match_the_model(start_cluster, tmp_path, fault_profile):
    runtime_directory = tmp_path / "runtime"
    runtime_directory.mkdir()
    cluster = start_cluster(
        3,
        4,
        init_arguments=["--replicas=3", "--shards=1", "--seal-size=1MiB"],
        storage_arguments=["--runtime-dir", runtime_directory],
        is_in_memory=True,
    )
    acting_nodes, operator_node = cluster.member_nodes, add_edge(cluster, "--mqtt-anonymous", is_storage=False)
    generator, failures, counts = random.Random(SEED), [], Counter()
    scenarios, past_faults = [None] * SCENARIO_COUNT, set()

    seeds = [itertools.count(SEED * 100_000 + index, SCENARIO_COUNT) for index in range(SCENARIO_COUNT)]

    def run_round(index):
        for _ in range(ROUND_OPERATION_COUNT):
            if scenarios[index] is None:
                seed = next(seeds[index])
                scenarios[index] = Scenario(seed, f"s{seed}-", acting_nodes, lambda: operator_node, seed % 4 == 0)
                scenarios[index].create_namespace()
            scenario, is_finished = scenarios[index], True
            scenario.may_skip, scenario.has_aged = "skip" in past_faults, "age" in past_faults
            scenario.may_get_long_absence = bool(past_faults & {"age", "erase_member", "decommission"})
            try:
                scenario.run_operation()
                is_finished = len(scenario.log) > MAX_LOG_LENGTH
            except (UnknownOutcomeError, OSError) as error:
                print_line(scenario.prefix, "ended:", repr(error)[:300])
            except Exception as error:
                scenario.log.append(traceback.format_exc(-2))
                failures.append(description := f"{scenario.prefix} {error!r}"[:400])
                (tmp_path / f"{scenario.prefix}log.txt").write_text(scenario.format_log())
                print(f"{description}\n", end="", flush=True)
            if is_finished:
                counts.update(scenario.counts)
                scenario.close()
                scenarios[index] = None

    with ThreadPoolExecutor(SCENARIO_COUNT) as executor:
        for _ in range(ROUND_COUNT):
            results = executor.map(run_round, range(SCENARIO_COUNT))
            if fault_profile in ("overlapping", "all"):
                inject_overlapping_fault(cluster, generator)
            list(results)
            if FAULTS[fault_profile]:
                fault = generator.choice(FAULTS[fault_profile])
                past_faults.add(fault)
                print_line("fault:", fault)
                for scenario in filter(None, scenarios):
                    # The subscriptions of members stay open through the faults of storage nodes.
                    if "member" in fault or fault in ("age", "decommission"):
                        scenario.close()
                    scenario.log.append(f"fault: {fault}")
                inject_fault(cluster, fault, generator, runtime_directory, scenarios)
    for scenario in filter(None, scenarios):
        counts.update(scenario.counts)
        scenario.close()
    print_line(counts.total(), "calls:", dict(sorted(counts.items())))
    assert not failures, f"{len(failures)} scenarios have contradicted the model, the first: {failures[0]}"
    require(counts.total() > ROUND_COUNT * ROUND_OPERATION_COUNT, "most scenarios have ended early")
