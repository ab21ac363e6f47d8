"""Tests against a scripted node, for what a real one does rarely or never. The others are in sdk/conformance."""

import asyncio
import functools
import json

import listcast
import pytest
from websockets.asyncio.server import serve
from websockets.exceptions import ConnectionClosedError


class ScriptedNode:
    def __init__(self):
        self.peer_id = "a" * 32
        self.commands = asyncio.Queue()
        self.closed_connection_peer_ids = asyncio.Queue()

    def add_peer_id(self, connection, _request, response):
        response.headers["listcast-peer-id"] = connection.peer_id = self.peer_id

    async def serve_connection(self, connection):
        self.connection = connection
        try:
            async for text in connection:
                self.commands.put_nowait(json.loads(text))
        except ConnectionClosedError:
            pass
        self.closed_connection_peer_ids.put_nowait(connection.peer_id)

    async def read_command(self, expected_op):
        command = await self.commands.get()
        assert command["op"] == expected_op
        return command

    async def write_frame(self, **fields):
        await self.connection.send(json.dumps(fields))

    async def accept_command(self, expected_op, **fields):
        command = await self.read_command(expected_op)
        await self.write_frame(type="result", id=command["id"], **fields)
        return command

    async def refuse_command(self, expected_op, code):
        command = await self.read_command(expected_op)
        await self.write_frame(type="error", id=command["id"], code=code, outcome="refused", message="scripted")
        return command


def run_with_node(run_test):
    async def run_in_loop():
        node = ScriptedNode()
        async with (
            asyncio.timeout(60),
            serve(node.serve_connection, "127.0.0.1", 0, process_response=node.add_peer_id) as server,
        ):
            address = f"127.0.0.1:{server.sockets[0].getsockname()[1]}"
            async with await listcast.connect(address, "token\r\n", limits=listcast.Limits(ack_delay=60)) as client:
                await run_test(node, client)

    test = functools.wraps(run_test)(lambda: asyncio.run(run_in_loop()))
    # Otherwise pytest reads `node` and `client` as fixture names.
    del test.__wrapped__
    return test


@run_with_node
async def test_calls_wait_for_admission_and_survive_cancellation(node, client):
    client.send("room", memoryview(b"\x01\x02")).cancel()
    sequence = client.send("room", "")
    await node.refuse_command("session", "unavailable")
    await node.accept_command("session", session="1-1")
    assert (await node.accept_command("send", sequence=6))["payload"] == "AQI="
    await node.accept_command("send", sequence=7)
    assert await sequence == 7


@run_with_node
async def test_overloaded_retry_is_unknown(node, client):
    sequence = client.send("room", b"")
    await node.accept_command("session", session="1-1")
    first_attempt = await node.read_command("send")
    node.connection.transport.abort()
    await node.accept_command("session", session="2-1")
    retry = await node.refuse_command("send", "overloaded")
    assert retry["session"] == first_attempt["session"] | {"retry": True}
    with pytest.raises(listcast.UnknownOutcomeError, match="overloaded"):
        await sequence


@run_with_node
async def test_another_peer_at_the_same_address_receives_no_call(node, client):
    await node.read_command("session")
    node.peer_id = "b" * 32
    node.connection.transport.abort()
    # The second attempt shows that the client has rejected the first.
    assert [(await node.closed_connection_peer_ids.get())[0] for _ in range(3)] == ["a", "b", "b"]
    with pytest.raises(listcast.RefusedError, match="belongs to peer b"):
        await client.send("room", b"", timeout=0.05)


@run_with_node
async def test_unknown_frames_are_ignored_and_a_malformed_one_causes_a_reconnect(node, client):
    subscribing = asyncio.create_task(client.subscribe(cursors={"other": 4}, takeover=True))
    await node.accept_command("session", session="1-1")
    await node.accept_command("subscribe")
    subscription = await subscribing
    with pytest.raises(TimeoutError):
        await asyncio.wait_for(subscription.receive(), 0.001)
    await node.write_frame(type="future")
    message = json.dumps(
        {"type": "message", "group": "room", "sequence": 9, "sender": "a", "payload": "aGk=", "new": 1}
    )
    await node.connection.send([message[:10], message[10:]])
    assert await subscription.receive() == listcast.Message("room", 9, "a", b"hi")

    await node.write_frame(type="message", group="room")
    await node.accept_command("session", session="1-2")
    command = await node.refuse_command("subscribe", "subscriber_exists")
    assert (command["cursors"], command["takeover"]) == ({"other": 4, "room": 9}, False)
    with pytest.raises(listcast.RefusedError, match="taken_over"):
        await anext(subscription)


@run_with_node
async def test_close_ends_the_iteration_and_writes_the_last_ack(node, client):
    subscribing = asyncio.create_task(client.subscribe())
    await node.accept_command("session", session="1-1")
    await node.accept_command("subscribe")
    next_event = asyncio.ensure_future(anext(await subscribing, None))
    for sequence in (1, 3, 2):
        client.ack("room", sequence)
    await client.close()
    assert await next_event is None
    assert (await node.read_command("ack"))["sequence"] == 3


@run_with_node
async def test_invalid_unicode_is_refused(_node, client):
    with pytest.raises(listcast.RefusedError, match="invalid_request"):
        await client.send("\ud800", b"")
    with pytest.raises(listcast.RefusedError, match="invalid_request"):
        client.ack("\ud800", 1)
