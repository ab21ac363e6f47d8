"""The applications of a run. Each records every call and event, and filters no duplicate."""

import abc
import asyncio
import contextlib
import itertools
import json
import os
import random
import subprocess
from collections.abc import Callable
from typing import Any

import aiohttp

from harness import REPOSITORY, Node
from harness.driver import get_release_driver_command
from harness.messages import Item

from .records import RAW_KINDS, History, Record, parse_message_id

# The IDs of the offline members start with this. The records omit them.
OFFLINE_PREFIX = "ffffffff"
LIBRARY_TIMEOUT_MS = 90_000
CONNECTION_ERRORS = (aiohttp.ClientError, OSError)

# Takes the `outcome` ("ok", "refused" or "unknown") and the `value` of a call, and the `code` and `text` of an error.
Callback = Callable[[Record], None]


def build_answer(error: Item | None, result: Any = None) -> Record:
    if error is None:
        return {"outcome": "ok", "value": result, "code": None}
    fields = {"outcome": error["outcome"], "value": error.get("last_sequence"), "code": error["code"]}
    return fields | {"text": error.get("message")}


def normalize_result(result: Any) -> Any:
    """Gives the results of the JSON WebSocket and of the drivers one form."""
    if not isinstance(result, dict):
        return result
    value = {key.removeprefix("is_"): field for key, field in result.items() if key not in ("type", "id")}
    if len(value) <= 1:
        return next(iter(value.values()), None)
    for message in value.get("messages", []) + value.get("entries", []):
        message["message_id"] = parse_message_id(message.pop("payload"))
    if "members" in value:
        value["members"] = [member for member in value["members"] if not member["peer_id"].startswith(OFFLINE_PREFIX)]
    if "pending" in value:
        value["pending"] = [peer for peer in value["pending"] if not peer.startswith(OFFLINE_PREFIX)]
    value.pop("backlog_holders", None)
    return value


class Client(abc.ABC):
    def __init__(self, history: History, node: Node, kind: str, is_shared: bool = False) -> None:
        self.history, self.node, self.kind, self.is_shared = history, node, kind, is_shared
        self.is_subscribed = self.is_stalled = False
        # The answer to the creation of a team's token. A raw client prefers it to the node's token when it connects.
        self.team_token: Item | None = None
        self.connection_token: Item | None = None
        self.cursors: dict[str, int] = {}
        self.request_ids = itertools.count(1)
        self.callbacks: dict[int, Callback] = {}
        self.task = asyncio.create_task(self.run_subscription())

    @abc.abstractmethod
    async def run_subscription(self) -> None: ...

    @abc.abstractmethod
    def submit_request(self, request: Item, callback: Callback) -> None: ...

    @abc.abstractmethod
    def send_ack(self, **fields: Any) -> None: ...

    async def close(self) -> None:
        self.task.cancel()

    def start_call(
        self, op: str, group: str | None, notes: Record | None = None, **fields: Any
    ) -> asyncio.Future[Record]:
        """Queues a call, and returns a future of its completed record. The `notes` are recorded, but not sent."""
        notes, arguments = notes or {}, {key: value for key, value in fields.items() if key != "payload"}
        if offline_count := notes.get("offline_count"):
            offline_ids = [f"{OFFLINE_PREFIX}{random.getrandbits(96):024x}" for _ in range(offline_count)]
            fields["members"] = fields["members"] + offline_ids
        recorded_op = "send_transient" if fields.get("durable") is False else op
        record = self.history.append_record(
            "call", op=recorded_op, peer=self.node.peer_id, group=group, client=self.kind, arguments=arguments, **notes
        )
        if self.connection_token:
            record["token_id"] = self.connection_token["id"]
        future = asyncio.Future[Record]()

        def complete_call(answer: Record) -> None:
            record.update(answer, end=self.history.get_time(), value=normalize_result(answer["value"]))
            if not future.done():
                future.set_result(record)

        self.submit_request(
            {"op": op, **({"group": group} if group and "cursors" not in fields else {}), **fields}, complete_call
        )
        return future

    def handle_event(self, event: Item) -> None:
        event = {key: value for key, value in event.items() if value is not None}
        if "payload" in event:
            event["message_id"] = parse_message_id(event.pop("payload"))
        kind = event.pop("type").replace("longAbsence", "long_absence")
        self.history.append_record(
            "event", kind=kind, peer=self.node.peer_id, client=self.kind, is_shared=self.is_shared, **event
        )
        if kind in ("message", "gap"):
            sequence = self.cursors[event["group"]] = event.get("sequence") or event["last_sequence"]
            self.send_ack(group=event["group"], sequence=sequence)
        elif self.kind in RAW_KINDS and kind in ("joined", "left"):
            self.send_ack(group=event["group"], event_id=event["event_id"])
        elif self.kind in RAW_KINDS and kind == "long_absence":
            self.send_ack(group="long_absence", sequence=0)


class LibraryClient(Client):
    """A client library behind its driver. The Rust one uses the binary subprotocol."""

    process: asyncio.subprocess.Process | None = None
    is_closing = False

    async def run_subscription(self) -> None:
        self.process = await asyncio.create_subprocess_exec(
            *get_release_driver_command(self.kind),
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            limit=1 << 26,
            env=os.environ | {"PYTHONPATH": str(REPOSITORY / "sdk/python/src")},
        )
        self._reader = asyncio.create_task(self._read_answers())
        limits = {"timeout_ms": LIBRARY_TIMEOUT_MS, "max_pending_operations": 1 << 18}
        limits["window_bytes"] = random.choice([4096, 1 << 18])
        for _ in range(400):
            target = {"address": self.node.api_address, "token": self.node.read_token()}
            if (await self._call_driver("connect", **target, **limits))["outcome"] == "ok":
                break
            await asyncio.sleep(0.5)
        await self._require_result("subscribe", **{"shared": True} if self.is_shared else {})
        self.is_subscribed = True
        while not self.is_closing:
            while self.is_stalled:
                await asyncio.sleep(0.05)
            for event in await self._require_result("receive", count=1):
                self.handle_event(event)
        await self._require_result("close")

    def submit_request(self, request: Item, callback: Callback) -> None:
        assert self.process and self.process.stdin
        request_id = next(self.request_ids)
        self.callbacks[request_id] = callback
        self.process.stdin.write(json.dumps(request | {"id": request_id}).encode() + b"\n")

    def send_ack(self, **fields: Any) -> None:
        self.submit_request({"op": "ack", **fields}, lambda _: None)

    async def close(self) -> None:
        await super().close()
        if self.process and self.process.returncode is None:
            self.process.kill()
            await self.process.wait()

    async def _call_driver(self, op: str, **fields: Any) -> Record:
        answers = asyncio.Queue[Record]()
        self.submit_request({"op": op, **fields}, answers.put_nowait)
        return await answers.get()

    async def _require_result(self, op: str, **fields: Any) -> Any:
        answer = await self._call_driver(op, **fields)
        if answer["outcome"] != "ok":
            self.history.record_violation("client failed", f"{op} of {self.kind} on {self.node}: {answer}")
            raise asyncio.CancelledError
        return answer["value"]

    async def _read_answers(self) -> None:
        assert self.process and self.process.stdout
        async for line in self.process.stdout:
            answer = json.loads(line)
            self.callbacks.pop(answer["id"])(build_answer(answer.get("error"), answer.get("result")))


class RawClient(Client):
    """The JSON WebSocket without sessions. It passes its cursors to each subscription."""

    async def run_subscription(self) -> None:
        async with aiohttp.ClientSession() as session:
            while True:
                self.frames = asyncio.Queue[Item]()
                with contextlib.suppress(*CONNECTION_ERRORS):
                    if self.node.is_running() and not self.is_stalled:
                        await self._run_connection(session)
                self.is_subscribed = False
                for request_id in list(self.callbacks):
                    self.callbacks.pop(request_id)(build_answer({"outcome": "unknown", "code": "disconnected"}))
                await asyncio.sleep(0.05)

    def begin_subscription(self) -> dict[str, int]:
        """Returns the cursors of a new subscription."""
        return self.cursors

    def submit_request(self, request: Item, callback: Callback) -> None:
        if not self.is_subscribed:
            return callback(build_answer({"outcome": "refused", "code": "not_connected"}))
        request_id = next(self.request_ids)
        self.callbacks[request_id] = callback
        self.frames.put_nowait(request | {"id": request_id})

    def send_ack(self, **fields: Any) -> None:
        self.frames.put_nowait({"op": "ack", **fields})

    async def _run_connection(self, session: aiohttp.ClientSession) -> None:
        self.connection_token = self.team_token
        token = self.team_token["token"] if self.team_token else self.node.read_token()
        url, headers = f"http://{self.node.api_address}/v1/stream", {"Authorization": f"Bearer {token}"}
        async with session.ws_connect(url, headers=headers, max_msg_size=0) as socket:

            async def write_frames() -> None:
                with contextlib.suppress(*CONNECTION_ERRORS):
                    while True:
                        await socket.send_json(await self.frames.get())

            await socket.send_json({"op": "subscribe", "id": 0, "cursors": self.begin_subscription(), "takeover": True})
            writer = asyncio.create_task(write_frames())
            try:
                async for text in socket:
                    if text.type != aiohttp.WSMsgType.TEXT or self.is_stalled or not self._handle_frame(text.json()):
                        return
            finally:
                writer.cancel()

    def _handle_frame(self, frame: Item) -> bool:
        """Returns whether the subscription goes on."""
        request_id, is_error = frame.get("id"), frame["type"] == "error"
        if frame["type"] == "left_confirmed":
            self.cursors.pop(frame["group"], None)
        elif frame["type"] not in ("result", "error"):
            self.handle_event(frame)
        elif request_id:
            self.callbacks.pop(request_id)(build_answer(frame if is_error else None, frame))
        elif not is_error:
            self.is_subscribed = True
        elif frame["code"] != "unavailable" and not self._is_refused_for_replaced_token(frame):
            rule = "ack refused" if request_id is None else "subscription refused"
            self.history.record_violation(rule, f"{self.node}: {frame}")
        return not (is_error and request_id == 0)

    def _is_refused_for_replaced_token(self, frame: Item) -> bool:
        return frame["code"] == "unauthorized" and self.connection_token not in (None, self.team_token)


class CursorlessClient(RawClient):
    """It resumes after its acks. Each event records the highest ack that was confirmed before its subscription."""

    def __init__(self, history: History, node: Node, kind: str, is_shared: bool = False) -> None:
        self._confirmed_sequences: dict[str, int] = {}
        self._initial_sequences: dict[str, int] = {}
        self._subscription_number = 0
        super().__init__(history, node, kind, is_shared)

    def begin_subscription(self) -> dict[str, int]:
        self._initial_sequences = dict(self._confirmed_sequences)
        self._subscription_number += 1
        return {}

    def handle_event(self, event: Item) -> None:
        confirmed_sequence = self._initial_sequences.get(event.get("group", ""), 0)
        super().handle_event(
            event | {"subscription": self._subscription_number, "confirmed_sequence": confirmed_sequence}
        )

    def send_ack(self, **fields: Any) -> None:
        def confirm_ack(answer: Record) -> None:
            if answer["outcome"] == "ok":
                group = fields["group"]
                self._confirmed_sequences[group] = max(fields["sequence"], self._confirmed_sequences.get(group, 0))

        mode = random.choices(["unanswered", "answered", "flushed"], [30, 8, 1])[0] if fields.get("sequence") else None
        if mode == "answered":
            return self.submit_request({"op": "ack", **fields}, confirm_ack)
        super().send_ack(**fields)
        if mode == "flushed":
            self.submit_request({"op": "flush_acks"}, confirm_ack)
