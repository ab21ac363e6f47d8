"""Blocking JSON WebSocket connections to a node, without a client library."""

import collections
import contextlib
import itertools
import socket
import threading
import time
from collections.abc import Callable, Iterable
from typing import TYPE_CHECKING, Any

from .messages import Item, encode_payload
from .polling import TIMEOUT, require
from .websocket import FrameDecoder, encode_frame, encode_handshake

if TYPE_CHECKING:
    from .node import Node


class Stream:
    """One read of the socket waits for at most `read_timeout_s`."""

    def __init__(self, node: "Node", read_timeout_s: float = 1, role: str = "api") -> None:
        self.socket = node.connect_socket(5)
        self.socket.sendall(encode_handshake(node.read_token(role)))
        response = self.socket.recv(4096)
        if b" 101 " not in response:
            raise ConnectionError(f"the handshake with {node} failed: {response[:200]!r}")
        self.socket.settimeout(read_timeout_s)
        # The writes of a large pipeline need a longer timeout than the reads.
        self._write_socket = self.socket.dup()
        self._write_socket.settimeout(TIMEOUT)
        self._write_lock = threading.Lock()
        self._decoder = FrameDecoder()
        self._request_ids = itertools.count(1)
        # What has arrived during `wait_for_answer`: the other answers by their `id`, and the remaining items.
        self.answers: dict[object, Item] = {}
        self.events: list[Item] = []

    def send_requests(self, *requests: Item) -> None:
        with self._write_lock:
            self._write_socket.sendall(b"".join(map(encode_frame, requests)))

    def receive_items(self) -> list[Item]:
        """Reads from the socket once, and returns the complete items. Returns none after the read timeout."""
        try:
            chunk = self.socket.recv(1 << 20)
        except TimeoutError:
            return []
        if not chunk:
            raise ConnectionError(f"the node closed the connection, with the code {self._decoder.close_code}")
        return self._decoder.decode_items(chunk)

    def run_batch(self, requests: Iterable[Item]) -> list[Item]:
        """Writes all `requests` at once, and returns their answers in the order of arrival. Each `id` defaults to 1."""
        batch = [{"id": 1} | request for request in requests]
        self.send_requests(*batch)
        answers: list[Item] = []
        while len(answers) < len(batch):
            answers += self.receive_items()
        return answers

    def run_pipeline(self, requests: Iterable[Item], window: int = 64) -> collections.Counter[str]:
        """Keeps at most `window` of `requests` unanswered, and counts the answers by error code, or as "ok"."""
        remaining, unanswered_count, counts = enumerate(requests), 0, collections.Counter[str]()
        while True:
            batch = [
                request | {"id": index} for index, request in itertools.islice(remaining, window - unanswered_count)
            ]
            unanswered_count += len(batch)
            if unanswered_count == 0:
                return counts
            self.send_requests(*batch)
            answers = self.receive_items()
            unanswered_count -= len(answers)
            counts.update(answer.get("code", "ok") for answer in answers)

    def start_call(self, op: str, **fields: Any) -> int:
        """Returns the request's `id`, for `wait_for_answer`."""
        request_id = next(self._request_ids)
        self.send_requests({"op": op, "id": request_id} | fields)
        return request_id

    def wait_for_answer(self, request_id: object, timeout_s: float = TIMEOUT) -> Item:
        """Returns an error with the code `no_answer` after `timeout_s`."""
        deadline = time.monotonic() + timeout_s
        while request_id not in self.answers and time.monotonic() < deadline:
            self._wait_for_items()
        return self.answers.pop(request_id, {"type": "error", "code": "no_answer", "outcome": "unknown"})

    def call_operation(self, op: str, **fields: Any) -> Item:
        """Returns the result or the error."""
        return self.wait_for_answer(self.start_call(op, **fields))

    def require_result(self, op: str, **fields: Any) -> Item:
        answer = self.call_operation(op, **fields)
        require(answer["type"] == "result", f"{op} failed: {answer}")
        return answer

    def save_message(self, group: str, payload: str | bytes, **fields: Any) -> int:
        """Returns the sequence of a send that must succeed."""
        return int(self.require_result("send", group=group, payload=encode_payload(payload), **fields)["sequence"])

    def list_events(self, event_type: str, group: str | None = None) -> list[Item]:
        return [event for event in self.events if event["type"] == event_type and group in (None, event.get("group"))]

    def close(self) -> None:
        """Closes the socket without a close frame."""
        self._write_socket.close()
        self.socket.close()

    def _wait_for_items(self) -> None:
        self._store_items(self.receive_items())

    def _store_items(self, items: list[Item], on_event: Callable[[Item], None] = lambda _: None) -> None:
        for item in items:
            if item["type"] in ("result", "error") and item.get("id") is not None:
                self.answers[item["id"]] = item
            else:
                self.events.append(item)
                on_event(item)


class Subscription(Stream):
    """Subscribes with `fields`. A thread appends to `events`, and acknowledges each one if `is_acknowledging`."""

    def __init__(self, node: "Node", is_acknowledging: bool = True, **fields: Any) -> None:
        super().__init__(node)
        self._is_acknowledging = is_acknowledging
        threading.Thread(target=self._read_items, daemon=True).start()
        self.require_result("subscribe", **fields)

    def close(self) -> None:
        with contextlib.suppress(OSError):
            self.socket.shutdown(socket.SHUT_RDWR)
        super().close()

    def _wait_for_items(self) -> None:
        time.sleep(0.002)

    def _read_items(self) -> None:
        with contextlib.suppress(OSError):
            while True:
                self._store_items(self.receive_items(), self._acknowledge_event)

    def _acknowledge_event(self, event: Item) -> None:
        if self._is_acknowledging and (position := get_ack_position(event)):
            self.send_requests({"op": "ack", "group": event["group"]} | position)


def get_ack_position(event: Item) -> Item:
    """Returns the field with which an `ack` covers `event`, if there is one."""
    match event["type"]:
        case "message":
            return {"sequence": event["sequence"]}
        case "gap":
            return {"sequence": event["last_sequence"]}
        case "joined" | "left":
            return {"event_id": event["event_id"]}
        case _:
            return {}
