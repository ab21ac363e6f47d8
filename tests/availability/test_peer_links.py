"""Faults of the network between peers, with bounds on the time to notice them and to recover."""

import asyncio
import time

import listcast
import pytest

from harness import Bridge, Cluster, Node, connect_client, heal_network
from harness.networks import PORT
from harness.packet_filter import UDP, drop_node_packets
from harness.polling import wait_until_async

GROUPS = [f"group-{index}" for index in range(48)]


async def create_groups(cluster: Cluster) -> None:
    members = [node.get_field("peer_id") for node in cluster.nodes]
    async with await connect_client(cluster.nodes[0]) as client:
        await asyncio.gather(*(client.create_group(group, members=members) for group in GROUPS))


async def send_to_all_groups(nodes: list[Node], timeout: float) -> None:
    """Fails unless every node saves a message in every shard within `timeout` seconds."""

    async def send_from_node(node: Node) -> None:
        async with await connect_client(node) as client:
            await asyncio.gather(*(client.send(group, bytes(2000), timeout=timeout) for group in GROUPS))

    start_time = time.monotonic()
    await asyncio.gather(*map(send_from_node, nodes))
    print(f"{len(nodes)} nodes have sent to every group: {time.monotonic() - start_time:.2f} s")


async def add_relay(cluster: Cluster, seed: Node) -> Node:
    node = cluster.create_node(is_storage=False)
    node.start_process([seed.address])
    await wait_until_async(lambda: node.get_field("is_ready"), "the relay is ready", 10)
    return node


@pytest.mark.parametrize("hooks", ["input", "output", "input,output"])
@pytest.mark.parametrize("role", ["leader", "relay"])
async def test_unreachable_node_is_not_ready_and_refuses_at_once(
    bridged_cluster: Cluster, role: str, hooks: str
) -> None:
    cluster = bridged_cluster
    node = cluster.find_leader() if role == "leader" else await add_relay(cluster, cluster.nodes[0])
    await create_groups(cluster)
    for hook in hooks.split(","):
        drop_node_packets(node, hook, UDP)
    await asyncio.gather(
        wait_until_async(lambda: node.get_field("is_ready") is False, "the idle node is not ready", 10),
        send_to_all_groups([other for other in cluster.nodes if other is not node], 5),
    )
    await wait_until_async(lambda: "answers this node" in node.get_field("not_ready_reason"), "it knows why", 3)
    assert not node.get_field("roles")["is_controller_leader"]
    # Sends wait until the node has been cut off for 12 s, of which the end of its readiness has taken at least one.
    await asyncio.sleep(11)
    async with await connect_client(node) as client, asyncio.timeout(1):
        results = await asyncio.gather(*(client.send(group, "x") for group in GROUPS), return_exceptions=True)
    assert {type(result) for result in results} == {listcast.RefusedError}
    heal_network()
    await wait_until_async(lambda: node.get_field("is_ready"), "it is ready again", 5)
    await send_to_all_groups(cluster.nodes, 5)


@pytest.mark.parametrize("role", ["leader", "relay"])
async def test_node_follows_a_change_of_its_address(bridged_cluster: Cluster, role: str) -> None:
    cluster = bridged_cluster
    node = cluster.find_leader() if role == "leader" else await add_relay(cluster, cluster.nodes[0])
    await create_groups(cluster)
    node.machine.run_shell(f"ip address delete {node.ip}/24 dev eth0; ip address add 192.0.2.100/24 dev eth0")
    await asyncio.gather(
        wait_until_async(
            lambda: node.get_field("address") == f"192.0.2.100:{PORT}" and node.get_field("is_ready"),
            "it is ready at the new address",
            15,
        ),
        send_to_all_groups([other for other in cluster.nodes if other is not node], 5),
    )
    await send_to_all_groups(cluster.nodes, 5)


async def test_only_storage_node_follows_a_change_of_its_address(start_cluster) -> None:
    cluster = start_cluster(network=Bridge(listen_ip="0.0.0.0"), init_arguments=["--replicas", "1"])
    founder = cluster.create_node()
    founder.start_process([founder.address])
    await wait_until_async(lambda: founder.get_field("is_ready"), "it is ready", 10)
    await add_relay(cluster, founder)
    founder.machine.run_shell(f"ip address delete {founder.ip}/24 dev eth0; ip address add 192.0.2.100/24 dev eth0")
    await wait_until_async(lambda: founder.get_field("address") == f"192.0.2.100:{PORT}", "it has the new address", 15)


async def test_nodes_keep_their_addresses_through_a_link_flap(bridged_cluster: Cluster) -> None:
    """The address of the API is the only one that is left meanwhile, like that of a container bridge."""
    cluster = bridged_cluster
    await create_groups(cluster)
    for node in cluster.nodes:
        node.machine.run_shell(f"ip address delete {node.ip}/24 dev eth0")
    await wait_until_async(
        lambda: not any(node.get_field("is_ready") for node in cluster.nodes), "no node is ready", 15
    )
    await asyncio.sleep(8)
    for node in cluster.nodes:
        node.machine.run_shell(f"ip address add {node.ip}/24 dev eth0")
    await wait_until_async(cluster.is_complete, "the cluster has settled", 60)
    assert [node.get_field("address") for node in cluster.nodes] == [f"{node.ip}:{PORT}" for node in cluster.nodes]
    await send_to_all_groups(cluster.nodes, 5)


async def test_node_corrects_the_address_that_it_chose_before_its_network_was_up(bridged_cluster: Cluster) -> None:
    cluster = bridged_cluster
    node = cluster.create_node(is_storage=False)
    node.machine.run_shell(f"ip address delete {node.ip}/24 dev eth0")
    drop_node_packets(node, "input", f"{UDP} ip daddr 198.51.100.0/24")
    node.start_process([cluster.nodes[0].address])
    await wait_until_async(lambda: node.get_field("address") == node.api_address, "it has chosen the other address", 15)
    node.machine.run_shell(f"ip address add {node.ip}/24 dev eth0")
    await wait_until_async(lambda: node.get_field("is_ready"), "it is ready", 30)
    assert node.get_field("address") == f"{node.ip}:{PORT}"


async def test_advertised_address_and_seed_need_not_be_the_source_address(bridged_cluster: Cluster) -> None:
    cluster = bridged_cluster
    node = cluster.create_node(arguments=["--advertise", f"192.0.2.100:{PORT}"])
    node.machine.run_shell("ip address add 192.0.2.100/24 dev eth0; ip address add 192.0.2.101/24 dev eth0")
    node.start_process([cluster.nodes[0].address])
    await wait_until_async(lambda: node.get_field("is_ready"), "the node is ready", 5)
    node.address = f"192.0.2.101:{PORT}"
    await add_relay(cluster, node)
    await create_groups(cluster)
    await send_to_all_groups(cluster.nodes, 2)


async def test_node_that_advertises_an_unreachable_address_is_never_ready(bridged_cluster: Cluster) -> None:
    cluster = bridged_cluster
    await create_groups(cluster)
    node = cluster.create_node(arguments=["--advertise", f"192.0.2.100:{PORT}"])
    node.start_process([cluster.nodes[0].address])
    ready_times = []
    for index in range(100):
        await asyncio.sleep(0.1)
        ready_times += [index / 10] if node.get_field("is_ready") else []
    assert ready_times == []
    assert "advertised address" in node.get_field("not_ready_reason")
    await send_to_all_groups(cluster.nodes[:-1], 2)


async def test_node_that_reaches_only_a_relay_joins_and_restarts(bridged_cluster: Cluster) -> None:
    cluster = bridged_cluster
    seed = await add_relay(cluster, cluster.nodes[0])
    node = cluster.create_node(is_storage=False)
    drop_node_packets(node, "input", f"{UDP} ip saddr != {seed.ip}")
    drop_node_packets(node, "output", f"{UDP} ip daddr != {seed.ip}")
    for description in ["it has joined", "it has restarted"]:
        node.kill_process()
        node.start_process([seed.address])
        await wait_until_async(lambda: node.get_field("is_ready"), description, 10)
        await asyncio.sleep(3)
    await create_groups(cluster)
    await send_to_all_groups(cluster.nodes, 5)


async def test_node_that_cannot_reach_the_leader_restarts(bridged_cluster: Cluster) -> None:
    cluster = bridged_cluster
    leader = cluster.find_leader()
    node = next(node for node in cluster.nodes if node is not leader)
    await create_groups(cluster)
    await asyncio.sleep(3)
    drop_node_packets(node, "input", f"ip saddr {leader.ip}")
    drop_node_packets(node, "output", f"ip daddr {leader.ip}")
    node.kill_process()
    node.start_process([leader.address])
    await wait_until_async(lambda: node.get_field("is_ready"), "it is ready", 5)
    await send_to_all_groups(cluster.nodes, 5)


@pytest.mark.parametrize("shape", ["bridge", "ring"])
async def test_partial_partition_stalls_no_node_for_long(bridged_cluster: Cluster, shape: str) -> None:
    cluster = bridged_cluster
    for _ in range(8):
        cluster.create_node().start_process([cluster.nodes[0].address])
    await wait_until_async(cluster.is_complete, "15 nodes have settled", 30)
    await create_groups(cluster)
    await send_to_all_groups(cluster.nodes, 3)
    for index, node in enumerate(cluster.nodes[: 14 if shape == "bridge" else 15]):
        indexes = range(1 - index % 2, 14, 2) if shape == "bridge" else range(index + 5, index + 11)
        drop_node_packets(
            node, "input", f"ip saddr {{ {', '.join(cluster.nodes[other % 15].ip for other in indexes)} }}"
        )
    for _ in range(10):
        await send_to_all_groups(cluster.nodes, 3)
        await asyncio.sleep(1)
    assert [node.get_field("live_peer_count") for node in cluster.nodes] == [15] * 15


async def test_lost_last_message_of_an_idle_group_arrives_within_two_seconds(bridged_cluster: Cluster) -> None:
    cluster = bridged_cluster
    node = await add_relay(cluster, cluster.nodes[0])
    await create_groups(cluster)
    async with await connect_client(cluster.nodes[0]) as sender, await connect_client(node) as receiver:
        messages = (event async for event in await receiver.subscribe() if isinstance(event, listcast.Message))
        for group in GROUPS[:5]:
            await asyncio.sleep(2)
            drop_node_packets(node, "input", f"{UDP} meta length > 1000")
            start_time, arrival = time.monotonic(), asyncio.ensure_future(anext(messages))
            await sender.send(group, bytes(1000))
            await asyncio.sleep(0.1)
            assert not arrival.done()
            heal_network()
            receiver.ack_message(await asyncio.wait_for(arrival, start_time + 2 - time.monotonic()))
            print(f"the message has arrived: {time.monotonic() - start_time:.2f} s")
