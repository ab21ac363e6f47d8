"""The operator's procedures during a run. None of them may lose a message."""

import asyncio
import random

from harness import RELEASE_EXECUTABLE, Node, heal_network
from harness.polling import poll_until_async

from . import faults
from .injector import Injector, sleep_randomly
from .workload import GROUP_PREFIX

# The directory removes a peer after 10 minutes.
REMOVAL_TIME_S = 625


async def recover_cluster(injector: Injector) -> None:
    """Stops all nodes in a random order, and runs `cluster recover` without two of them."""
    if not await injector.require_health():
        return
    control, nodes = injector.control, injector.list_present_nodes()
    absent_nodes, delay_s = random.sample(injector.list_storage_nodes(), 2), random.choice([0, 0.1, 1])
    random.shuffle(nodes)
    injector.record_fault("kill", nodes, absent_indexes=[node.index for node in absent_nodes])
    for node in nodes:
        if delay_s and random.random() < 0.3:
            await control.terminate_node(node)
        else:
            control.kill_nodes([node])
        await asyncio.sleep(random.uniform(0, delay_s))
    injector.absent_nodes.update(absent_nodes)
    control.start_nodes(injector.list_present_nodes())
    await asyncio.sleep(2)
    exit_code, output = await control.run_command(random.choice(injector.list_storage_nodes()), "cluster", "recover")
    injector.record_fault("recover", exit_code=exit_code)
    if exit_code != 0:
        injector.history.record_violation("recovery failed", f"exit code {exit_code}: {output[-700:]}")
    await sleep_randomly()
    control.start_nodes(absent_nodes)
    injector.absent_nodes.difference_update(absent_nodes)
    await injector.require_health()


async def change_role(injector: Injector) -> None:
    """Restarts a node with or without `--no-storage`, on its present disk."""
    if await injector.require_health():
        can_lose_storage = len(injector.list_storage_nodes()) > 5
        node = random.choice(
            [node for node in injector.list_present_nodes() if can_lose_storage or not node.is_storage]
        )
        node.is_storage = not node.is_storage
        injector.record_fault("change_role", [node], is_storage=node.is_storage)
        await faults.restart_alone_or_with_others(injector, node)


async def change_addresses(injector: Injector) -> None:
    nodes = injector.choose_nodes(2)
    injector.record_fault("change_address", nodes)
    for node in nodes:
        node.address = f"127.0.{random.randint(1, 200)}.{node.index + 1}:7400"
    await faults.kill_nodes(injector, nodes)
    await injector.require_health()


async def continue_upgrade(injector: Injector) -> None:
    """Restarts a node with the other release. Once all have the current one, it activates that."""
    control, nodes = injector.control, injector.list_removable_nodes()
    if control.cluster.executable == RELEASE_EXECUTABLE:
        return await sleep_randomly()
    if outdated_nodes := [node for node in nodes if node.executable != RELEASE_EXECUTABLE]:
        node = random.choice(outdated_nodes if random.random() < 0.85 else nodes)
        node.executable = RELEASE_EXECUTABLE if node in outdated_nodes else control.cluster.executable
        injector.record_fault("terminate", [node], is_upgrade=node in outdated_nodes)
        await control.terminate_node(node)
        control.start_nodes([node])
    elif await injector.require_health():
        exit_code, output = await control.run_command(random.choice(nodes), "cluster", "upgrade", "--activate")
        injector.record_fault("activate", exit_code=exit_code, output=output[-200:] if exit_code else "")
        if exit_code == 0:
            control.cluster.set_executable(RELEASE_EXECUTABLE)


async def rotate_team_token(injector: Injector) -> None:
    """Gives the raw clients a new token of a team, and revokes their last one."""
    node, applications = random.choice(injector.list_present_nodes()), injector.applications
    body = {"prefix": GROUP_PREFIX, "rights": ["send", "read"]}
    status, created = await asyncio.to_thread(node.send_http, "POST", "/v1/tokens", body, role="operator")
    if not 200 <= status < 300:
        return
    previous, applications.team_token = applications.team_token, created
    for client in applications.clients:
        client.team_token = created
    injector.record_fault("rotate_token")
    if previous:
        injector.record_fault("revoke_token", token_id=previous["id"])
        path = f"/v1/tokens/{previous['id']}"
        if 200 <= (await asyncio.to_thread(node.send_http, "DELETE", path, role="operator"))[0] < 300:
            applications.revoked_tokens.append(previous["token"])


def record_failed_drain(injector: Injector, node: Node, exit_code: int | None, output: str) -> None:
    # A background fault can restart the node, or leave too few hosts.
    if injector.options.background_faults and exit_code is not None:
        injector.record_fault("drain_failed", [node], exit_code=exit_code, output=output[-200:])
    else:
        injector.history.record_violation("drain failed", f"{node}: exit code {exit_code}: {output[-400:]}")


async def drain_and_return_node(injector: Injector) -> None:
    if len(injector.list_storage_nodes()) > 5 and await injector.require_health():
        control, node = injector.control, random.choice(injector.list_storage_nodes())
        injector.absent_nodes.add(node)
        injector.record_fault("terminate", [node], is_drain=True)
        exit_code, output = await control.run_command(node, "peer", "drain")
        await control.terminate_node(node)
        if exit_code == 0:
            control.erase_disk(node)
            node.is_storage = random.random() < 0.5
        else:
            record_failed_drain(injector, node, exit_code, output)
        await sleep_randomly()
        control.start_nodes([node])
        injector.absent_nodes.discard(node)


async def add_nodes(injector: Injector, node_count: int | None = None) -> None:
    if node_count or len(injector.list_storage_nodes()) < injector.options.max_storage_count:
        nodes = [injector.control.create_node(True) for _ in range(node_count or random.randint(1, 3))]
        injector.control.start_nodes(nodes)
        await injector.poll_health(30, nodes)
        injector.record_fault("add_nodes", nodes)


async def choose_spare_nodes(injector: Injector, node_count: int) -> list[Node]:
    """Adds nodes until `node_count` can leave, so that five storage nodes and all applications stay."""
    spare_count = min(len(injector.list_removable_nodes()), len(injector.list_storage_nodes()) - 5)
    if spare_count < node_count:
        await add_nodes(injector, node_count - spare_count)
    return random.sample(injector.list_removable_nodes(), node_count)


async def drain_nodes(injector: Injector) -> None:
    """Drains up to four nodes at once, during another fault."""
    control, nodes = injector.control, await choose_spare_nodes(injector, random.randint(1, 4))
    await injector.require_health()
    injector.record_fault("drain", nodes)
    injector.absent_nodes.update(nodes)
    drains = asyncio.gather(*(control.run_command(node, "peer", "drain") for node in nodes))
    choices = [
        faults.inject_nothing,
        faults.kill_nodes,
        faults.isolate_nodes,
        faults.pause_nodes,
        faults.partition_nodes,
    ]
    await random.choice(choices)(injector)  # type: ignore[operator]
    for node, (exit_code, output) in zip(nodes, await drains, strict=True):
        if exit_code == 0:
            await poll_until_async(lambda: not node.is_running(), 15)  # noqa: B023
            control.retire_node(node)
        else:
            record_failed_drain(injector, node, exit_code, output)
            await control.terminate_node(node)
            control.start_nodes([node])
        injector.absent_nodes.discard(node)


async def decommission_node(injector: Injector, has_partition: bool = False) -> None:
    control, (node,) = injector.control, await choose_spare_nodes(injector, 1)
    if not await injector.require_health():
        return
    injector.absent_nodes.add(node)
    state = random.choice(["running", "killed", "isolated"])
    injector.record_fault("decommission", [node], state=state)
    if state == "killed":
        control.kill_nodes([node])
    elif state == "isolated":
        control.isolate_nodes([node])
    partition = asyncio.create_task(faults.isolate_nodes(injector) if has_partition else asyncio.sleep(0))
    for _ in range(20):
        await asyncio.sleep(random.uniform(0, 2))
        caller = random.choice(injector.list_present_nodes())
        exit_code, output = await control.run_command(caller, "peer", "decommission", node.peer_id)
        if exit_code == 0:
            break
    await partition
    heal_network()
    await asyncio.sleep(random.uniform(0, 4))
    if exit_code == 0 and random.random() < 0.5:
        control.start_nodes([node])
        await asyncio.sleep(2)
    # Once every shard has removed the peer, the cluster forgets it, and its process can be admitted again.
    has_returned = await control.is_ready(node)
    injector.absent_nodes.discard(node)
    fields = {"exit_code": exit_code, "has_returned": has_returned, "output": output[-200:] if exit_code else ""}
    injector.record_fault("decommissioned", [node], **fields)
    if not has_returned:
        control.retire_node(node)
    await injector.require_health()


async def decommission_node_in_partition(injector: Injector) -> None:
    await decommission_node(injector, has_partition=True)


async def outlast_removal(injector: Injector) -> None:
    """Keeps members and storage nodes away until the directory has removed them, and new peers have their indexes."""
    if injector.history.get_time() > 60:
        return await sleep_randomly()
    control, applications = injector.control, injector.applications
    nodes = [client.node for client in applications.clients if client not in applications.managers]
    nodes += random.sample(injector.list_removable_nodes(), 2)
    injector.absent_nodes.update(nodes)
    for action, start_index in (("pause", 0), ("kill", 1), ("isolate", 2)):
        injector.record_fault(action, nodes[start_index::3])
    control.set_paused(nodes[::3], True)
    control.kill_nodes(nodes[1::3])
    control.isolate_nodes(nodes[2::3])
    await asyncio.sleep(REMOVAL_TIME_S)
    new_nodes = [control.create_node(index < 2) for index in range(len(nodes))]
    control.isolate_nodes(nodes[2::3])
    for node in new_nodes:
        control.start_nodes([node])
        await asyncio.to_thread(node.wait_until_ready)
        applications.add_observer(node)
    injector.record_fault("return", nodes)
    heal_network()
    control.set_paused(nodes, False)
    control.start_nodes(nodes)
    injector.absent_nodes.clear()
    await injector.require_health()
