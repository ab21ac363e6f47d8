"""Dead, slow and congested API connections."""

import asyncio
import json
import socket
import subprocess

import pytest
from namespace_cluster import BINARY, PORT, REPOSITORY, Cluster, Node, wait_until

TYPESCRIPT_SUBSCRIBER = f"""
const {{ Client }} = await import("{REPOSITORY}/sdk/typescript/dist/index.js");
const client = await Client.connect({{ address: process.argv[1], token: process.argv[2] }});
for await (const event of await client.subscribe());
"""


def open_raw_subscription(node: Node) -> socket.socket:
    """Subscribes without a heartbeat, and reads nothing."""
    connection = socket.create_connection((node.api_address.split(":")[0], PORT))
    headers = ["GET /v1/stream HTTP/1.1", f"Host: {node.api_address}", f"Authorization: Bearer {node.read_token()}"]
    headers += ["Connection: Upgrade", "Upgrade: websocket", "Sec-WebSocket-Version: 13"]
    connection.sendall("\r\n".join([*headers, f"Sec-WebSocket-Key: {'A' * 22}==", "", ""]).encode())
    assert connection.recv(4096).startswith(b"HTTP/1.1 101")
    request = json.dumps({"op": "subscribe", "id": 1}).encode()
    connection.sendall(bytes([0x81, 0x80 | len(request), 0, 0, 0, 0]) + request)
    return connection


def list_connections(node: Node) -> list[str]:
    """Returns the established connections to the API of `node`, as seen by the clients."""
    command = ["ss", "-Htn", "state", "established", "dst", node.api_address]
    return subprocess.check_output(command, text=True).splitlines()


@pytest.mark.parametrize("message_count", [0, 1, 3000], ids=["idle", "data_in_flight", "full_buffers"])
async def test_node_drops_a_dead_subscriber_and_keeps_a_slow_one(cluster: Cluster, message_count: int) -> None:
    dead, slow, sender = cluster.nodes[:3]
    with open_raw_subscription(dead), open_raw_subscription(slow) as slow_connection:
        async with await sender.connect_client() as client:
            await client.create_group("room", members=[node.get_field("peer_id") for node in (dead, slow, sender)])
            await asyncio.gather(*(client.send("room", bytes(4000)) for _ in range(message_count - 1)))
            await asyncio.sleep(35 if message_count > 1 else 1)
            assert dead.get_field("has_subscriber")
            for hook in ["input", "output"]:
                ports = [line.split()[2].split(":")[1] for line in list_connections(dead)]
                dead.drop_packets(hook, f"tcp {'sport' if hook == 'input' else 'dport'} {{ {', '.join(ports)} }}")
            if message_count > 0:
                await client.send("room", bytes(4000))
        await wait_until("the subscription is free", 30, lambda: dead.get_field("has_subscriber") is False)
        assert slow.get_field("has_subscriber")
        assert len(slow_connection.makefile("rb").read(message_count * 5300)) == message_count * 5300


async def test_each_client_drops_a_dead_connection_and_subscribes_again(cluster: Cluster) -> None:
    nodes = python_node, rust_node, typescript_node = cluster.nodes[:3]
    commands = [
        [BINARY, "listen", "--api", rust_node.api_address, "--token", rust_node.read_token()],
        [
            "node",
            "--input-type=module",
            "-e",
            TYPESCRIPT_SUBSCRIBER,
            typescript_node.api_address,
            typescript_node.read_token(),
        ],
    ]
    processes = [subprocess.Popen(command, stdout=subprocess.DEVNULL) for command in commands]
    try:
        async with await python_node.connect_client() as client, await client.subscribe():
            await wait_until("all have subscribed", 10, lambda: all(node.get_field("has_subscriber") for node in nodes))
            for node in nodes:
                node.drop_packets("input", "meta l4proto tcp")
                node.drop_packets("output", "meta l4proto tcp")
            await wait_until("all have closed their connections", 30, lambda: not any(map(list_connections, nodes)))
            await asyncio.sleep(8)
            cluster.heal_network()
            await wait_until("all have reconnected", 15, lambda: all(map(list_connections, nodes)))
            await wait_until("all have subscribed", 5, lambda: all(node.get_field("has_subscriber") for node in nodes))
    finally:
        for process in processes:
            process.kill()
            process.wait()
