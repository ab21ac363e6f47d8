"""Asynchronous load. Each node has one application, which subscribes, acknowledges, and records what it receives."""

import asyncio
import collections
import itertools
import signal
import time
from collections.abc import Iterable, Sequence
from typing import Any, cast

from .cluster import Cluster
from .messages import Item, encode_payload
from .node import Node
from .polling import SetupError, wait_until_async
from .stream import get_ack_position
from .websocket import FrameDecoder, encode_frame, encode_handshake


class Connection(asyncio.Protocol):
    """It writes one ack per group after each read."""

    def __init__(self, application: "Application", token: str) -> None:
        self.application, self.token = application, token
        self.upgraded, self.closed = asyncio.Future[bool](), asyncio.Event()
        self._response, self._decoder, self._request_ids = b"", FrameDecoder(), itertools.count(1)
        self._calls: dict[int, asyncio.Future[Item]] = {}

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self.transport = cast(asyncio.Transport, transport)
        self.transport.write(encode_handshake(self.token))

    def connection_lost(self, error: Exception | None) -> None:
        self.closed.set()
        if not self.upgraded.done():
            self.upgraded.set_result(False)
        for future in self._calls.values():
            if not future.done():
                future.set_result({"type": "error", "code": "disconnected", "outcome": "unknown"})

    def data_received(self, data: bytes) -> None:
        if not self.upgraded.done():
            self._response += data
            head, separator, data = self._response.partition(b"\r\n\r\n")
            if not separator:
                return
            self.upgraded.set_result(b" 101 " in head[:20])
            if not self.upgraded.result():
                return self.transport.abort()
        acks: dict[str, Item] = collections.defaultdict(dict)
        for item in self._decoder.decode_items(data):
            if item["type"] not in ("result", "error"):
                self.application.record_event(item)
                if position := get_ack_position(item):
                    acks[item["group"]] |= position
            elif future := self._calls.pop(item.get("id", 0), None):
                if not future.done():
                    future.set_result(item)
            elif item.get("id") is not None:
                # The subscription has ended.
                self.transport.close()
        for group, position in acks.items():
            self.write_request({"op": "ack", "group": group} | position)
        if self._decoder.close_code is not None:
            self.transport.close()

    def write_request(self, request: Item) -> None:
        if not self.transport.is_closing():
            self.transport.write(encode_frame(request))

    def start_call(self, op: str, **fields: Any) -> asyncio.Future[Item]:
        request_id = next(self._request_ids)
        future = self._calls[request_id] = asyncio.Future()
        if self.closed.is_set():
            future.set_result({"type": "error", "code": "not_connected", "outcome": "refused"})
        self.write_request({"op": op, "id": request_id} | fields)
        return future


class Application:
    """It keeps one connection to `node`, and subscribes with the cursors of all that it has received."""

    def __init__(self, traffic: "Traffic", node: Node, is_subscribing: bool) -> None:
        self.traffic, self.node, self.is_subscribing = traffic, node, is_subscribing
        self.connection: Connection | None = None
        self.cursors: dict[str, int] = {}
        # The sequence and the payload's hash of each received message, by group.
        self.messages: dict[str, list[tuple[int, int]]] = collections.defaultdict(list)
        self.other_events: list[Item] = []
        self._task = asyncio.create_task(self._keep_connection())

    def __repr__(self) -> str:
        return self.node.name

    def set_paused(self, is_paused: bool) -> None:
        """Pauses or resumes the node, without waiting for it."""
        self.node.process.send_signal(signal.SIGSTOP if is_paused else signal.SIGCONT)

    async def wait_until_ready(self) -> None:
        await asyncio.to_thread(self.node.wait_until_ready, 120)
        await wait_until_async(lambda: self.connection, f"a connection to {self}", 30)

    async def interrupt_subscription(self, duration_s: float) -> None:
        """Closes the connection, and subscribes on the next one only after `duration_s`."""
        self.is_subscribing = False
        self._get_connection().transport.close()
        await asyncio.sleep(duration_s)
        self.is_subscribing = True
        self._get_connection().start_call("subscribe", cursors=self.cursors, takeover=True)

    def record_event(self, event: Item) -> None:
        if event["type"] == "message":
            self.messages[event["group"]].append((event["sequence"], hash(event["payload"])))
        else:
            self.other_events.append(event)
        if sequence := get_ack_position(event).get("sequence"):
            self.cursors[event["group"]] = sequence

    def count_messages(self) -> int:
        return sum(map(len, self.messages.values()))

    def count_missing_messages(self, groups: Iterable[str]) -> int:
        """Counts the saved sequences of `groups` that are above the last received one."""
        saved = self.traffic.saved
        return sum(max(0, max(saved[group], default=0) - self.cursors.get(group, 0)) for group in groups)

    async def call_operation(self, op: str, **fields: Any) -> Item:
        """Returns the result or the error."""
        if self.connection is None:
            return {"type": "error", "code": "not_connected", "outcome": "refused"}
        return await self.connection.start_call(op, **fields)

    async def create_group(self, group: str, members: Iterable["Application"], **settings: Any) -> None:
        peer_ids = [member.node.peer_id for member in members]
        for _ in range(20):
            answer = await self.call_operation("create", group=group, members=peer_ids, **settings)
            if answer["type"] == "result" or answer["code"] == "group_exists":
                return
            await asyncio.sleep(0.5)
        raise SetupError(f"20 attempts of {self} to create {group} failed, the last one with {answer}")

    async def send_message(self, group: str, payload_bytes: int = 16, **fields: Any) -> Item:
        """Sends a unique payload, and records and returns the answer."""
        payload = encode_payload(f"{next(self.traffic.send_indexes)} ".ljust(payload_bytes, "x"))
        start_time = time.monotonic()
        answer = await self.call_operation("send", group=group, payload=payload, **fields)
        self.traffic.record_send(group, hash(payload), answer, time.monotonic() - start_time)
        return answer

    async def save_messages(self, group: str, message_count: int, payload_bytes: int = 4096) -> None:
        """Saves one message after the other."""
        for _ in range(message_count):
            for _ in range(50):
                if (await self.send_message(group, payload_bytes))["type"] == "result":
                    break
                await asyncio.sleep(0.2)
            else:
                raise SetupError(f"50 consecutive sends of {self} to {group} failed")

    def start_load(self, groups: Sequence[str], send_rate: float, payload_bytes: int = 4096) -> asyncio.Task[None]:
        """Sends to `groups` in turn, `send_rate` times per second in all, until the task is cancelled."""

        async def send_messages() -> None:
            start_time, send_count, sends = time.monotonic(), 0, set[asyncio.Task[Item]]()
            while True:
                await asyncio.sleep(0.01)
                while send_count < (time.monotonic() - start_time) * send_rate:
                    send = asyncio.create_task(self.send_message(groups[send_count % len(groups)], payload_bytes))
                    send_count += 1
                    sends.add(send)
                    send.add_done_callback(sends.discard)

        return asyncio.create_task(send_messages())

    def _get_connection(self) -> Connection:
        if self.connection is None:
            raise SetupError(f"{self} is not connected")
        return self.connection

    async def _keep_connection(self) -> None:
        loop = asyncio.get_running_loop()
        while True:
            await asyncio.sleep(0.2)
            try:
                connection = Connection(self, self.node.read_token())
                await loop.create_connection(lambda: connection, sock=self.node.connect_socket(1))  # noqa: B023
            except OSError:
                continue
            try:
                if await connection.upgraded:
                    self.connection = connection
                    await self._subscribe(connection)
                    await connection.closed.wait()
            finally:
                self.connection = None
                connection.transport.abort()

    async def _subscribe(self, connection: Connection) -> None:
        while self.is_subscribing and not connection.closed.is_set():
            if (await connection.start_call("subscribe", cursors=self.cursors, takeover=True))["type"] == "result":
                for group, sequence in self.cursors.items():
                    connection.write_request({"op": "ack", "group": group, "sequence": sequence})
                return
            await asyncio.sleep(0.5)


class Traffic:
    """Starts the nodes of an empty `cluster` with their applications, and records the sends of all of them."""

    def __init__(self, cluster: Cluster) -> None:
        self.cluster, self.send_indexes = cluster, itertools.count(1)
        self.applications: list[Application] = []
        # The payload's hash of each acknowledged send, by group and sequence.
        self.saved: dict[str, dict[int, int]] = collections.defaultdict(dict)
        # The sends by outcome: "saved", "refused" or "unknown".
        self.outcome_counts = collections.Counter[str]()
        # Of the saved sends.
        self.max_latency_s = 0.0
        self._refused_hashes: set[int] = set()
        self._violations: list[str] = []

    async def start_storage(self, node_count: int, **options: Any) -> list[Application]:
        applications = await self.start_nodes(1, **options) + await self.start_nodes(node_count - 1, **options)
        await asyncio.sleep(2)
        await asyncio.to_thread(self.cluster.wait_until_settled)
        return applications

    async def start_members(self, node_count: int, **options: Any) -> list[Application]:
        return await self.start_nodes(node_count, is_storage=False, **options)

    async def start_nodes(self, node_count: int, is_subscribing: bool = True, **options: Any) -> list[Application]:
        """Starts `node_count` nodes at once, with the `options` of `Cluster.create_node`."""
        nodes = [self.cluster.create_node(**options) for _ in range(node_count)]
        applications = [Application(self, node, is_subscribing) for node in nodes]
        self.applications += applications
        for node in nodes:
            node.start_process()
        for application in applications:
            await application.wait_until_ready()
        return applications

    def record_send(self, group: str, payload_hash: int, answer: Item, latency_s: float) -> None:
        outcome = answer.get("outcome", "saved")
        self.outcome_counts[outcome] += 1
        if outcome == "saved":
            if answer["sequence"] in self.saved[group]:
                self._violations.append(f"the sequence {answer['sequence']} of {group} was assigned twice")
            self.saved[group][answer["sequence"]] = payload_hash
            self.max_latency_s = max(self.max_latency_s, latency_s)
        elif outcome == "refused":
            self._refused_hashes.add(payload_hash)

    def list_violations(self, members_by_group: dict[str, list[Application]]) -> list[str]:
        """Checks that each saved message has been delivered once, in groups whose members have never changed."""
        violations = list(self._violations)
        for application in self.applications:
            notices = [event for event in application.other_events if event["type"] in ("gap", "long_absence")]
            violations += [f"{application} got {event}" for event in notices]
            for group, members in members_by_group.items():
                saved, received = self.saved[group], application.messages[group]
                sequences = [sequence for sequence, _ in received]
                if application not in members:
                    violations += [f"{application} received {group} without a membership"] * bool(received)
                    continue
                if any(later != earlier + 1 for earlier, later in itertools.pairwise(sequences)):
                    violations.append(f"{application} got sequences of {group} that are not consecutive")
                if missing := saved.keys() - sequences:
                    violations.append(f"{application} lacks {len(missing)} messages of {group}, from {min(missing)}")
                if any(saved.get(key, value) != value or value in self._refused_hashes for key, value in received):
                    violations.append(f"{application} got a wrong or refused payload in {group}")
        return violations
