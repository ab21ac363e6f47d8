"""Tests against a scripted node, for what a real one does rarely or never. The others are in sdk/conformance."""

import asyncio
import decimal
import enum
import functools
import hmac
import json
import re
import select
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from unittest import mock

import listcast
import pytest
from listcast._acks import AckTable
from listcast._inbox import Inbox
from websockets.asyncio.server import serve
from websockets.exceptions import ConnectionClosedError
from websockets.utils import accept_key


class ScriptedNode:
    def __init__(self):
        self.peer_id = "a" * 32
        self.commands = asyncio.Queue()
        self.closed_connection_peer_ids = asyncio.Queue()

    def authenticate_request(self, connection, request, response):
        if "authorization" not in request.headers:
            response = connection.respond(401, "")
            response.headers["listcast-challenge"] = "challenge"
            return response
        transcript = request.headers["authorization"].removeprefix("Listcast ").rpartition(" ")[0]
        response.headers["listcast-proof"] = hmac.new(b"token", f"node {transcript}".encode(), "sha256").hexdigest()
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
            serve(node.serve_connection, "127.0.0.1", 0, process_response=node.authenticate_request) as server,
        ):
            address = node.address = f"127.0.0.1:{server.sockets[0].getsockname()[1]}"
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
    await node.refuse_command("hello", "unavailable")
    await node.accept_command("hello", session="1-1")
    assert (await node.accept_command("send", sequence=6))["payload"] == "AQI="
    await node.accept_command("send", sequence=7)
    assert await sequence == 7


@run_with_node
async def test_overloaded_retry_is_unknown(node, client):
    sequence = client.send("room", b"")
    await node.accept_command("hello", session="1-1")
    first_attempt = await node.read_command("send")
    node.connection.transport.abort()
    await node.accept_command("hello", session="2-1")
    retry = await node.refuse_command("send", "overloaded")
    assert retry["session"] == first_attempt["session"] | {"retry": True}
    with pytest.raises(listcast.UnknownOutcomeError, match="overloaded"):
        await sequence


@run_with_node
async def test_another_peer_at_the_same_address_receives_no_call(node, client):
    await node.read_command("hello")
    node.peer_id = "b" * 32
    node.connection.transport.abort()
    assert [(await node.closed_connection_peer_ids.get())[0] for _ in range(2)] == ["a", "b"]
    with pytest.raises(listcast.RefusedError, match="belongs to peer b"):
        await client.send("room", b"", timeout=0.05)


@run_with_node
async def test_unknown_frames_are_ignored_and_a_malformed_one_causes_a_reconnect(node, client):
    subscribing = asyncio.create_task(client.subscribe(cursors={"other": 4}, takeover=True))
    await node.accept_command("hello", session="1-1")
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
    await node.accept_command("hello", session="1-2")
    command = await node.refuse_command("subscribe", "subscriber_exists")
    assert (command["cursors"], command["takeover"]) == ({"other": 4, "room": 9}, False)
    with pytest.raises(listcast.RefusedError, match="taken_over"):
        await anext(subscription)


@run_with_node
async def test_results_may_have_unknown_fields_and_lack_optional_ones(node, client):
    results = asyncio.gather(client.describe_group("room"), client.list_members("room"))
    await node.accept_command("hello", session="1-1", future=1)
    await node.accept_command("show", member_count=2, last_sequence=3, future={})
    await node.accept_command("members", members=[{"peer_id": "a", "first_sequence": 1, "cursor": 2, "future": 1}])
    group, page = await results
    assert (group.member_count, group.backlog_holders, page.members[0].cursor, page.next_after) == (2, [], 2, None)


@run_with_node
async def test_close_ends_the_iteration_and_writes_the_last_ack(node, client):
    subscribing = asyncio.create_task(client.subscribe())
    await node.accept_command("hello", session="1-1")
    await node.accept_command("subscribe")
    next_event = asyncio.ensure_future(anext(await subscribing, None))
    for sequence in (1, 3, 2):
        client.ack("room", sequence)
    closing = asyncio.create_task(client.close())
    assert await next_event is None
    assert not closing.done()
    assert (await node.accept_command("ack"))["sequence"] == 3
    await closing


@run_with_node
async def test_invalid_unicode_is_refused(_node, client):
    with pytest.raises(listcast.RefusedError, match="invalid_request"):
        await client.send("\ud800", b"")
    with pytest.raises(listcast.RefusedError, match="invalid_request"):
        client.ack("\ud800", 1)


@run_with_node
async def test_wrong_types_are_refused_at_the_call(node, client):
    for call in [
        lambda: client.send("room", decimal.Decimal("1234")),
        lambda: client.send("room", enum.Enum("Color", {"BLUE": "blue"}).BLUE),
        lambda: client.send("room", 3),
        lambda: client.send(b"room", b""),
        lambda: client.send("room", b"", idempotency_key=b"key"),
        lambda: client.send("room", b"", timeout="1"),
        lambda: client.create_group("room", members=client.peer_id),
        lambda: client.create_group("room", is_open="no"),
        lambda: client.delete_group(None),
        lambda: client.ack(b"room", 1),
        lambda: client.ack_message("room"),
    ]:
        with pytest.raises(TypeError, match="must be"):
            call()
    sequence = client.send("room", bytearray(b"hi"))
    await node.accept_command("hello", session="1-1")
    assert (await node.accept_command("send", sequence=1))["payload"] == "aGk="
    assert await sequence == 1


@run_with_node
async def test_operations_work_with_tasks_and_threads(node, client):
    loop = asyncio.get_running_loop()
    await node.accept_command("hello", session="1-1")
    async with asyncio.TaskGroup() as group:
        for start_task in [
            lambda: asyncio.create_task(client.send("room", b"")),
            lambda: group.create_task(client.send("room", b"")),
            lambda: loop.run_in_executor(
                None, lambda: asyncio.run_coroutine_threadsafe(client.send("room", b""), loop).result()
            ),
        ]:
            task = start_task()
            await node.accept_command("send", sequence=7)
            assert await task == 7
    refused_task, cancelled_task = [asyncio.create_task(client.send("room", b"")) for _ in range(2)]
    await node.refuse_command("send", "not_member")
    cancelled_task.cancel()
    await node.accept_command("send", sequence=8)
    results = await asyncio.gather(refused_task, cancelled_task, return_exceptions=True)
    assert list(map(type, results)) == [listcast.RefusedError, asyncio.CancelledError]


@run_with_node
async def test_subscription_is_released_when_its_loop_is_left(node, client):
    retained_subscriptions = []

    async def start_subscription(is_retained):
        subscription = await client.subscribe()
        retained_subscriptions.append(is_retained and subscription)
        return subscription

    async def consume_events(is_retained):
        async for _ in await start_subscription(is_retained):
            raise KeyError

    await node.accept_command("hello", session="1-1")
    for index, is_retained in enumerate([False, True, False]):
        consumer = asyncio.create_task(consume_events(is_retained))
        if index > 0:
            await node.read_command("unsubscribe")
        await node.accept_command("subscribe")
        await node.write_frame(type="message", group="room", sequence=1, sender="a", payload="")
        with pytest.raises(KeyError):
            await consumer
    await node.read_command("unsubscribe")


@run_with_node
async def test_long_absence_reaches_the_application_through_a_reconnect(node, client):
    subscribing = asyncio.create_task(client.subscribe())
    await node.accept_command("hello", session="1-1")
    await node.accept_command("subscribe")
    await node.write_frame(type="long_absence")
    await node.connection.close()
    await node.accept_command("hello", session="1-2")
    await node.accept_command("subscribe")
    assert await (await subscribing).receive() == listcast.LongAbsence()
    # A reconnect writes the acks without their delay.
    await node.connection.close()
    await node.accept_command("hello", session="1-3")
    assert await node.read_command("ack") == {"op": "ack", "group": "long_absence", "sequence": 0, "event_id": 0}
    await node.accept_command("subscribe")
    closing = asyncio.create_task(client.close())
    await node.accept_command("flush_acks")
    await closing


def test_timed_out_connect_closes_its_socket():
    async def run_test():
        connections = asyncio.Queue()
        async with await asyncio.start_server(lambda *streams: connections.put_nowait(streams), "127.0.0.1") as server:
            address = f"127.0.0.1:{server.sockets[0].getsockname()[1]}"
            with pytest.raises(listcast.RefusedError, match="TimeoutError"):
                await listcast.connect(address, "token", limits=listcast.Limits(connect_timeout=0.1))
            reader, writer = await connections.get()
            request = await reader.readuntil(b"\r\n\r\n")
            # The paused node resumes and completes the handshake.
            key = accept_key(re.search(rb"(?i)sec-websocket-key: (\S+)", request)[1].decode())
            headers = f"Connection: upgrade\r\nUpgrade: websocket\r\nSec-WebSocket-Accept: {key}"
            writer.write(f"HTTP/1.1 101 Switching Protocols\r\n{headers}\r\n\r\n".encode())
            assert await asyncio.wait_for(reader.read(), 60) == b""
            writer.close()

    asyncio.run(run_test())


@run_with_node
async def test_calls_of_two_threads_keep_their_order(node, client):
    thread = threading.Thread(target=client.send, args=["room", b"\x01"])
    thread.start()
    thread.join()
    sequence = client.send("room", b"\x02")
    await node.accept_command("hello", session="1-1")
    assert [(await node.accept_command("send", sequence=1))["payload"] for _ in range(2)] == ["AQ==", "Ag=="]
    await sequence


async def await_directly(future, _client_loop):
    return await future


async def await_with_gather(future, _client_loop):
    return (await asyncio.gather(future))[0]


async def await_with_timeout(future, _client_loop):
    return await asyncio.wait_for(future, 30)


async def await_as_task(future, _client_loop):
    return await asyncio.create_task(future)


async def await_in_client_loop(future, client_loop):
    return await asyncio.wrap_future(asyncio.run_coroutine_threadsafe(future, client_loop))


@run_with_node
async def test_another_event_loop_gets_the_outcome_of_its_call(node, client):
    client_loop = asyncio.get_running_loop()

    async def send_message(await_result):
        return await await_result(client.send("room", b""), client_loop)

    await node.accept_command("hello", session="1-1")
    for await_result in [await_directly, await_with_gather, await_with_timeout, await_as_task, await_in_client_loop]:
        sequence = client_loop.run_in_executor(None, asyncio.run, send_message(await_result))
        await node.accept_command("send", sequence=7)
        assert await sequence == 7
        refusal = client_loop.run_in_executor(None, asyncio.run, send_message(await_result))
        await node.refuse_command("send", "not_member")
        with pytest.raises(listcast.RefusedError, match="not_member"):
            await refusal


@run_with_node
async def test_subscribe_and_close_in_another_event_loop_have_no_effect(node, client):
    await node.accept_command("hello", session="1-1")
    for coroutine in (client.subscribe(), client.close()):
        with pytest.raises(listcast.RefusedError, match="event loop of `connect`"):
            await asyncio.to_thread(asyncio.run, coroutine)
    sequence = client.send("room", b"")
    await node.accept_command("send", sequence=1)
    assert await sequence == 1


@run_with_node
async def test_call_of_another_event_loop_times_out_while_the_clients_loop_is_blocked(node, client):
    async def send_message():
        with pytest.raises(listcast.UnknownOutcomeError, match="stopped or blocked"):
            await client.send("room", b"late", timeout=0.1)

    await node.accept_command("hello", session="1-1")
    with ThreadPoolExecutor() as executor:
        executor.submit(asyncio.run, send_message()).result(30)
    sequence = client.send("room", b"\x01")
    assert (await node.accept_command("send", sequence=1))["payload"] == "AQ=="
    await sequence


@run_with_node
async def test_call_is_refused_while_the_clients_loop_is_stopped_or_closed(node, client):
    def use_stopped_loop():
        async def send_refused_message():
            with pytest.raises(listcast.RefusedError, match="event loop is not running"):
                await asyncio.wait_for(other_client.send("room", b"refused"), 5)

        with asyncio.Runner() as runner:
            other_client = runner.run(listcast.connect(node.address, "token"))
            asyncio.run(send_refused_message())
            assert runner.get_loop().run_until_complete(other_client.send("room", b"\x01")) == 1
        asyncio.run(send_refused_message())
        asyncio.run(other_client.close())

    await node.accept_command("hello", session="1-1")
    thread = asyncio.create_task(asyncio.to_thread(use_stopped_loop))
    await node.accept_command("hello", session="1-2")
    assert (await node.accept_command("send", sequence=1))["payload"] == "AQ=="
    await thread


def test_many_releases_scan_the_buffered_events_once():
    class CountingEvent:
        read_count = 0

        @property
        def group(self):
            self.read_count += 1
            return "room"

    event = CountingEvent()
    inbox = Inbox(1, {"shared": True}, listcast.Limits(), AckTable(iter(())))
    inbox.write_commands(mock.Mock())
    inbox.handle_start("1-1")
    inbox.handle_event(event)
    for group in [*map(str, range(100)), "room"]:
        inbox.handle_release(group)
    assert inbox.take_event() is None
    assert event.read_count < 10


@run_with_node
async def test_ack_after_a_long_handler_is_written_before_the_next_event_is_returned(node, client):
    subscribing = asyncio.create_task(client.subscribe())
    await node.accept_command("hello", session="1-1")
    await node.accept_command("subscribe")
    subscription = await subscribing
    for sequence in (1, 2):
        await node.write_frame(type="message", group="room", sequence=sequence, sender="a", payload="")
    message = await subscription.receive()
    # The handler has taken longer than `ack_delay`.
    loop = asyncio.get_running_loop()
    loop.time = lambda get_time=loop.time: get_time() + 2
    client._driver.limits = listcast.Limits(ack_delay=1)
    node.connection.transport.pause_reading()
    client.ack_message(message)
    await subscription.receive()
    # The next handler blocks the event loop.
    is_written = bool(select.select([node.connection.transport.get_extra_info("socket")], [], [], 10)[0])
    node.connection.transport.resume_reading()
    subscription.close()
    assert (await node.read_command("ack"))["sequence"] == 1
    await node.accept_command("flush_acks")
    assert is_written


@run_with_node
async def test_each_close_reports_unsaved_acks(_node, client):
    client._driver.limits = listcast.Limits(timeout=0.01)
    client.ack("room", 1)
    for _ in range(2):
        with pytest.raises(listcast.UnknownOutcomeError, match="may not be saved"):
            await client.close()


@run_with_node
async def test_client_reconnects_between_long_handlers(node, client):
    subscribing = asyncio.create_task(client.subscribe())
    await node.accept_command("hello", session="1-1")
    await node.accept_command("subscribe")
    subscription = await subscribing
    for sequence in range(1, 5):
        await node.write_frame(type="message", group="room", sequence=sequence, sender="a", payload="")
    await subscription.receive()

    async def accept_reconnect():
        await node.accept_command("hello", session="2-1")
        await node.accept_command("subscribe")
        await node.write_frame(type="message", group="reconnected", sequence=1, sender="a", payload="")

    accepting = asyncio.create_task(accept_reconnect())
    node.connection.transport.abort()
    for _ in range(3):
        # The handler has blocked the event loop for 60 s.
        subscription._yield_deadline -= 60
        if (event := await subscription.receive()).group != "room":
            break
    assert event.group == "reconnected"
    await accepting


@run_with_node
async def test_buffered_event_takes_one_iteration_of_busy_event_loop(node, client):
    subscribing = asyncio.create_task(client.subscribe())
    await node.accept_command("hello", session="1-1")
    await node.accept_command("subscribe")
    subscription = await subscribing
    for sequence in (1, 2):
        await node.write_frame(type="message", group="room", sequence=sequence, sender="a", payload="")
    await subscription.receive()
    iteration_count, start_time = 0, time.monotonic()

    async def count_iterations():
        nonlocal iteration_count
        while True:
            iteration_count += 1
            await asyncio.sleep(0)

    counting = asyncio.create_task(count_iterations())
    # Each iteration takes 30 ms, and the handler awaits one.
    with mock.patch("time.monotonic", lambda: start_time + 0.03 * iteration_count):
        await asyncio.sleep(0)
        event = await subscription.receive()
    counting.cancel()
    assert (event.sequence, iteration_count) == (2, 2)
