"""Faults of processes, applications, links and disks. Each function injects one, holds it for a while and ends it."""

import asyncio
import itertools
import random
from collections.abc import Sequence

from harness import Node, heal_network

from .injector import Injector, sleep_randomly


async def inject_nothing(_injector: Injector) -> None:
    await sleep_randomly()


async def kill_nodes(injector: Injector, nodes: Sequence[Node] | None = None) -> None:
    nodes = nodes or injector.choose_nodes()
    injector.record_fault("kill", nodes)
    injector.control.kill_nodes(nodes)
    await sleep_randomly()
    injector.control.start_nodes(nodes)


async def kill_all_nodes(injector: Injector) -> None:
    await kill_nodes(injector, injector.list_present_nodes())


async def restart_alone_or_with_others(injector: Injector, node: Node) -> None:
    await kill_nodes(injector, [node, *injector.choose_nodes(2)] if random.random() < 0.5 else [node])
    await injector.require_health()


async def run_crash_loop(injector: Injector) -> None:
    nodes = injector.choose_nodes(2)
    for _ in range(4):
        injector.record_fault("kill", nodes)
        injector.control.kill_nodes(nodes)
        injector.control.start_nodes(nodes)
        await asyncio.sleep(random.uniform(0.05, 0.8))


async def terminate_nodes(injector: Injector) -> None:
    nodes = injector.choose_nodes()
    injector.record_fault("terminate", nodes)
    if not all(await asyncio.gather(*map(injector.control.terminate_node, nodes))):
        injector.history.record_violation("slow stop", f"one of {nodes} runs 12 s after SIGTERM")
    await sleep_randomly()
    injector.control.start_nodes(nodes)


async def pause_nodes(injector: Injector) -> None:
    nodes = injector.choose_nodes()
    injector.record_fault("pause", nodes)
    injector.control.set_paused(nodes, True)
    await sleep_randomly()
    injector.control.set_paused(nodes, False)


async def stop_member(injector: Injector) -> None:
    """Keeps a node without storage away for up to 35 s, during the following faults."""

    async def restart_member() -> None:
        await asyncio.sleep(duration_s)
        injector.control.set_paused([node], False)
        injector.control.start_nodes([node])
        injector.absent_nodes.discard(node)

    if nodes := [node for node in injector.list_present_nodes() if not node.is_storage]:
        node, duration_s = random.choice(nodes), random.choice([3, 10, 20, 35])
        action = random.choice(["kill", "kill", "terminate", "pause"])
        injector.record_fault(action, [node], duration_s=duration_s)
        injector.absent_nodes.add(node)
        if action == "kill":
            injector.control.kill_nodes([node])
        elif action == "pause":
            injector.control.set_paused([node], True)
        else:
            await injector.control.terminate_node(node)
        injector.background_tasks.append(asyncio.create_task(restart_member()))


async def stall_application(injector: Injector) -> None:
    client, duration_s = random.choice(injector.applications.clients), random.choice([1, 5, 25])
    injector.record_fault("stall_application", [client.node], duration_s=duration_s)
    client.is_stalled = True
    asyncio.get_running_loop().call_later(duration_s, setattr, client, "is_stalled", False)


async def restart_worker(injector: Injector) -> None:
    if injector.applications.workers:
        worker = injector.applications.remove_worker()
        injector.record_fault("kill_worker", [worker.node])
        await worker.close()
        await sleep_randomly()
        injector.applications.add_worker()


async def replace_worker(injector: Injector) -> None:
    """Closes a worker in order, or adds one. Neither may repeat an event."""
    applications, node = injector.applications, injector.applications.clients[-1].node
    if len(applications.workers) > random.randint(0, 3):
        worker = applications.remove_worker()
        injector.record_fault("close_worker", [node])
        worker.is_closing = True
        if (await asyncio.wait([worker.task], timeout=20))[1]:
            injector.record_fault("kill_worker", [node])
        await worker.close()
    elif applications.clients[-1].is_shared:
        injector.record_fault("add_worker", [node])
        applications.add_worker()


async def change_retention(injector: Injector) -> None:
    if injector.options.retention_ms < 60_000:
        retention_ms = injector.options.retention_ms * random.choice([1, 1, 2, 10])
        injector.record_fault("change_retention", retention_ms=retention_ms)
        node = random.choice(injector.list_storage_nodes())
        await injector.control.run_command(node, "cluster", "settings", "--retention", f"{retention_ms}ms")


async def hold_network_fault() -> None:
    await sleep_randomly()
    heal_network()


async def isolate_nodes(injector: Injector, has_crash: bool = False) -> None:
    nodes = injector.choose_nodes(2)
    injector.record_fault("isolate", nodes)
    injector.control.isolate_nodes(nodes)
    if has_crash:
        await kill_nodes(injector)
    await hold_network_fault()


async def isolate_and_kill_nodes(injector: Injector) -> None:
    await isolate_nodes(injector, has_crash=True)


async def partition_nodes(injector: Injector) -> None:
    nodes = injector.list_present_nodes()
    side, is_symmetric = random.sample(nodes, len(nodes) // 2), random.random() < 0.6
    injector.record_fault("partition", side, is_symmetric=is_symmetric)
    injector.control.block_links(side, [node for node in nodes if node not in side], is_symmetric)
    await hold_network_fault()


async def cut_random_links(injector: Injector) -> None:
    nodes = injector.list_present_nodes()
    injector.record_fault("cut_random_links")
    for node in nodes:
        injector.control.block_links([node], random.sample(nodes, len(nodes) // 4), random.random() < 0.5)
    await hold_network_fault()


async def lose_packets(injector: Injector) -> None:
    loss_percent = random.choice([5, 20, 50])
    injector.record_fault("lose_packets", loss_percent=loss_percent)
    injector.control.lose_packets(loss_percent)
    await hold_network_fault()


async def lose_site(injector: Injector) -> None:
    """The other sites must serve every shard with all its replicas. It does nothing unless they have five hosts."""
    if not await injector.require_health():
        return
    control, action = injector.control, random.choice(["kill", "pause", "isolate", "erase_disk"])
    site = control.get_site(random.randrange(injector.options.site_count))
    nodes = [node for node in injector.list_present_nodes() if control.get_site(node.index) == site]
    if len(set(injector.list_storage_nodes()) - set(nodes)) < 5:
        return
    injector.record_fault("kill" if action == "erase_disk" else action, nodes, site=site, loss=action)
    injector.absent_nodes.update(nodes)
    if action == "isolate":
        control.isolate_nodes(nodes)
    elif action == "pause":
        control.set_paused(nodes, True)
    else:
        control.kill_nodes(nodes)
    for node in nodes if action == "erase_disk" else []:
        control.erase_disk(node)
    await asyncio.sleep(3)
    # The restart of a further controller can cost the majority.
    await (injector.poll_health(20) if injector.options.background_faults else injector.require_health())
    await hold_network_fault()
    control.set_paused(nodes, False)
    control.start_nodes(nodes)
    injector.absent_nodes.difference_update(nodes)


async def choose_primary(injector: Injector) -> Node:
    """Returns any storage node if none says that it is a primary."""
    nodes = injector.list_storage_nodes()
    shards = await asyncio.gather(*(asyncio.to_thread(node.get_field, "primary_shards") for node in nodes))
    return random.choice(list(itertools.compress(nodes, shards)) or nodes)


async def degrade_primary_links(injector: Injector) -> None:
    node, loss_percent = await choose_primary(injector), random.choice([10, 30])
    injector.record_fault("lose_packets", [node], loss_percent=loss_percent)
    injector.control.lose_packets(loss_percent, node)
    await asyncio.sleep(2)
    await hold_network_fault()


async def throttle_primary(injector: Injector) -> None:
    """Lets a primary run only for short intervals, as if it shared its core."""
    node, pause_s = await choose_primary(injector), random.choice([0.03, 0.15])
    injector.record_fault("pause", [node], pause_s=pause_s)
    for _ in range(int(random.uniform(2, 6) / pause_s)):
        injector.control.set_paused([node], True)
        await asyncio.sleep(pause_s)
        injector.control.set_paused([node], False)
        await asyncio.sleep(pause_s / 5)


async def erase_disk(injector: Injector) -> None:
    if await injector.require_health():
        node = random.choice(injector.list_present_nodes())
        injector.record_fault("erase_disk", [node])
        injector.control.erase_disk(node)
        await restart_alone_or_with_others(injector, node)


async def erase_two_disks(injector: Injector) -> None:
    if await injector.require_health():
        nodes = random.sample(injector.list_storage_nodes(), 2)
        injector.record_fault("erase_disk", nodes)
        for node in nodes:
            injector.control.erase_disk(node)
        await kill_nodes(injector, nodes)
        await injector.require_health()


async def roll_back_disk(injector: Injector) -> None:
    """One call saves the image of a running node, and the next one restores it."""
    nodes = [node for node in injector.nodes_with_image if node in injector.control.active]
    if not nodes:
        node = random.choice(injector.list_storage_nodes())
        injector.record_fault("pause", [node])
        injector.absent_nodes.add(node)
        injector.control.set_paused([node], True)
        await asyncio.sleep(0.05)
        await asyncio.to_thread(node.copy_data_directory)
        injector.control.set_paused([node], False)
        injector.absent_nodes.discard(node)
        injector.nodes_with_image = [node]
    elif await injector.require_health():
        node, injector.nodes_with_image = nodes[0], []
        injector.record_fault("roll_back_disk", [node])
        injector.control.kill_nodes([node])
        node.restore_image()
        await restart_alone_or_with_others(injector, node)
