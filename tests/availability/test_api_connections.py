"""Dead, slow and congested API connections."""

import asyncio
import contextlib
import subprocess

import pytest

from harness import REPOSITORY, TIMEOUT, Cluster, Node, Stream, connect_client, heal_network
from harness.packet_filter import drop_node_packets
from harness.polling import wait_until_async

TYPESCRIPT_SUBSCRIBER = f"""
const {{ Client }} = await import("{REPOSITORY}/sdk/typescript/dist/index.js");
const client = await Client.connect({{ address: process.argv[1], token: process.argv[2] }});
for await (const event of await client.subscribe());
"""


def open_raw_subscription(node: Node) -> contextlib.closing[Stream]:
    """Subscribes without a heartbeat, and reads nothing."""
    stream = Stream(node, TIMEOUT)
    stream.start_call("subscribe")
    return contextlib.closing(stream)


def list_connections(node: Node) -> list[str]:
    """Returns the established connections to the API of `node`, as seen by the clients."""
    command = ["ss", "-Htn", "state", "established", "dst", node.api_address]
    return subprocess.check_output(command, text=True).splitlines()


@pytest.mark.parametrize("message_count", [0, 1, 3000], ids=["idle", "data_in_flight", "full_buffers"])
async def test_node_drops_a_dead_subscriber_and_keeps_a_slow_one(bridged_cluster: Cluster, message_count: int) -> None:
    cluster = bridged_cluster
    dead, slow, sender = cluster.nodes[:3]
    with open_raw_subscription(dead), open_raw_subscription(slow) as slow_stream:
        async with await connect_client(sender) as client:
            await client.create_group("room", members=[node.get_field("peer_id") for node in (dead, slow, sender)])
            await asyncio.gather(*(client.send("room", bytes(4000)) for _ in range(message_count - 1)))
            await asyncio.sleep(35 if message_count > 1 else 1)
            assert dead.get_field("has_subscriber")
            for hook in ["input", "output"]:
                ports = [line.split()[2].split(":")[1] for line in list_connections(dead)]
                drop_node_packets(dead, hook, f"tcp {'sport' if hook == 'input' else 'dport'} {{ {', '.join(ports)} }}")
            if message_count > 0:
                await client.send("room", bytes(4000))
        await wait_until_async(lambda: dead.get_field("has_subscriber") is False, "the subscription is free", 30)
        assert slow.get_field("has_subscriber")
        assert Stream(dead).call_operation("subscribe")["type"] == "result"
        sequences = []
        while len(sequences) < message_count:
            sequences += [item["sequence"] for item in slow_stream.receive_items() if item["type"] == "message"]
        assert sequences == list(range(1, message_count + 1))


async def test_each_client_drops_a_dead_connection_and_subscribes_again(bridged_cluster: Cluster) -> None:
    cluster = bridged_cluster
    nodes = python_node, rust_node, typescript_node = cluster.nodes[:3]
    commands = [
        [rust_node.executable, "listen", "--api", rust_node.api_address, "--token", rust_node.read_token()],
        [
            "node",
            "--input-type=module",
            "-e",
            TYPESCRIPT_SUBSCRIBER,
            typescript_node.api_address,
            typescript_node.read_token(),
        ],
    ]
    for command in commands:
        cluster.start_process(command, stdout=subprocess.DEVNULL)
    async with await connect_client(python_node) as client, await client.subscribe():
        await wait_until_async(
            lambda: all(node.get_field("has_subscriber") for node in nodes), "all have subscribed", 10
        )
        for node in nodes:
            drop_node_packets(node, "input", "meta l4proto tcp")
            drop_node_packets(node, "output", "meta l4proto tcp")
        await wait_until_async(lambda: not any(map(list_connections, nodes)), "all have closed their connections", 30)
        await asyncio.sleep(8)
        heal_network()
        await wait_until_async(lambda: all(map(list_connections, nodes)), "all have reconnected", 15)
        await wait_until_async(
            lambda: all(node.get_field("has_subscriber") for node in nodes), "all have subscribed", 5
        )
