"""An earlier release and the current one share a cluster under load, until and after the activation of version 6."""

import asyncio
import json
import random
import re

import pytest

from harness import RELEASE_EXECUTABLE, PrivateLoopback, poll_until
from harness.polling import wait_until_async
from harness.traffic import Traffic

GROUPS = [f"room-{index}" for index in range(12)]
# With these, the backlog of an absent member is sealed, checkpointed and copied within the test.
INIT_ARGUMENTS = ["--shards", "2", "--replicas", "3", "--write-quorum", "2", "--seal-size", "1MiB"]
OUTDATED_EXIT_CODE = 78


def assert_everything_was_decoded(node):
    """A message or a record that only the later release knows is malformed or damaged for the earlier one."""
    counters = node.get_json("/v1/status")["counters"]
    pattern = "malformed|lost_block|corrected|damaged"
    assert {name: count for name, count in counters.items() if re.search(pattern, name) and count} == {}, node
    assert re.findall(r".*(?:ERROR|panicked|damaged|cannot decode).*", node.log_file.read_text()) == [], node


def replace_process(node, executable):
    assert_everything_was_decoded(node)
    assert node.stop_process() == 0
    node.executable = executable
    node.start()
    node.cluster.wait_until_settled()


def read_upgrade(node):
    return json.loads(node.run_command("cluster", "upgrade", "--json"))


@pytest.mark.parametrize("seed", [1, 2])
@pytest.mark.parametrize(("release", "version"), [("0.4.0", 4), ("0.5.0", 5)])
async def test_nodes_go_forth_and_back_in_any_order_without_a_failed_send(
    start_cluster, find_release, release, version, seed
):
    previous, generator = find_release(release), random.Random(seed)
    cluster = start_cluster(executable=previous, init_arguments=INIT_ARGUMENTS, network=PrivateLoopback(mtu=1500))
    traffic = Traffic(cluster)
    await traffic.start_storage(5)
    *senders, absentee = members = await traffic.start_members(3)
    for group in GROUPS:
        await senders[0].create_group(group, members)
    await asyncio.to_thread(absentee.node.stop_process)
    loads = {sender.node: sender.start_load(GROUPS, 60) for sender in senders}

    async def install_release(nodes, executable):
        for node in generator.sample(nodes, len(nodes)):
            # A sender's own node refuses new sends while it stops, so its application pauses.
            sender = next((sender for sender in senders if sender.node is node), None)
            if sender:
                loads[node].cancel()
                await sender.save_messages(GROUPS[0], 1)
            await asyncio.to_thread(replace_process, node, executable)
            if sender:
                await sender.wait_until_ready()
                loads[node] = sender.start_load(GROUPS, 60)

    nodes = [node for node in cluster.nodes if node is not absentee.node]
    *first_nodes, last_node = generator.sample(nodes, len(nodes))
    await install_release(first_nodes, RELEASE_EXECUTABLE)
    exit_code, output = await asyncio.to_thread(first_nodes[0].try_command, "cluster", "upgrade", "--activate")
    assert exit_code == 3 and last_node.peer_id in output, output
    await install_release([last_node], RELEASE_EXECUTABLE)
    await install_release(nodes, previous)
    await install_release(nodes, RELEASE_EXECUTABLE)
    assert (await asyncio.to_thread(read_upgrade, last_node))["active_version"] == version
    await asyncio.to_thread(last_node.run_command, "cluster", "upgrade", "--activate")
    await install_release(cluster.storage_nodes[:2], RELEASE_EXECUTABLE)

    absentee.node.start_process()
    assert await asyncio.to_thread(absentee.node.process.wait, 30) == OUTDATED_EXIT_CODE
    assert "the cluster has activated protocol version 6" in absentee.node.log_file.read_text()
    absentee.node.executable = RELEASE_EXECUTABLE
    absentee.node.start_process()
    await absentee.wait_until_ready()
    for sender in senders:
        loads[sender.node].cancel()
        await sender.save_messages(GROUPS[0], 1)
    await wait_until_async(lambda: not any(m.count_missing_messages(GROUPS) for m in members), "all deliveries", 60)
    assert set(traffic.outcome_counts) == {"saved"}, traffic.outcome_counts
    assert traffic.list_violations(dict.fromkeys(GROUPS, members)) == []
    assert any("sealing the retained messages" in node.log_file.read_text() for node in nodes)
    for node in nodes:
        assert_everything_was_decoded(node)


def test_new_features_wait_for_the_activation_and_earlier_release_then_refuses_the_data(start_cluster, find_release):
    previous = find_release("0.4.0")
    cluster = start_cluster(3, executable=previous)
    node = cluster.nodes[0]
    node.create_group("presence", [node], compact=True)
    cluster.upgrade_nodes()
    commands = [
        ("send", "presence", "online", "--key", "user", "--leased"),
        ("send", "presence", "typing", "--durable=false"),
        ("cluster", "settings", "--peer-expiry", "7d"),
        ("peer", "list", "--absent"),
    ]
    for command in commands:
        exit_code, output = node.try_command(*command)
        assert exit_code != 0 and "needs protocol version 5" in output, output
    pod = cluster.create_node(is_storage=False, arguments=["--lease", "30s"])
    pod.start_process()
    assert poll_until(lambda: "a lease needs protocol version 5" in (pod.get_field("not_ready_reason") or ""), 20)

    node.run_command("cluster", "upgrade", "--activate")
    pod.wait_until_ready()
    for command in commands:
        node.run_command(*command)

    cluster.stop_nodes(cluster.nodes)
    cluster.set_executable(previous)
    for storage_node in cluster.storage_nodes:
        storage_node.start_process()
        assert storage_node.process.wait(30) != 0
        assert "has disk format version 6, but this release writes version 4" in storage_node.log_file.read_text()
    cluster.upgrade_nodes()
    assert [entry["key"] for entry in node.get_json("/v1/groups/presence/state")["entries"]] == ["user"]


def test_previous_release_opens_the_data_only_until_the_activation(start_cluster, find_release):
    previous = find_release("0.5.0")
    cluster = start_cluster(3, executable=previous)
    node = cluster.nodes[0]
    node.create_group("room", [node])
    saved = node.save_messages(["room"], 10)
    for executable in (RELEASE_EXECUTABLE, previous, RELEASE_EXECUTABLE):
        cluster.upgrade_nodes(executable)
    node.run_command("cluster", "upgrade", "--activate")
    assert poll_until(lambda: all(read_upgrade(other)["active_version"] == 6 for other in cluster.nodes), 20)

    cluster.stop_nodes(cluster.nodes)
    cluster.set_executable(previous)
    for storage_node in cluster.storage_nodes:
        storage_node.start_process()
        assert storage_node.process.wait(30) != 0
        assert "has disk format version 6" in storage_node.log_file.read_text()
    cluster.upgrade_nodes()
    node.assert_delivery(saved)


def test_cluster_of_a_release_before_rolling_upgrades_needs_no_activation(start_cluster, find_release):
    cluster = start_cluster(3, executable=find_release("0.3.0"))
    cluster.upgrade_nodes()
    upgrade = read_upgrade(cluster.nodes[0])
    assert (upgrade["active_version"], upgrade["outdated_peer_count"]) == (6, 0)
