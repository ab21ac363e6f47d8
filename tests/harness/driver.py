"""Controls a client library through its driver process.

A driver reads one JSON command per line, `{"id", "op", ...}`, and calls the client's method for it at once, without
waiting for earlier commands. It prints `{"id", "result"}` or `{"id", "error": {"code", "outcome", "message"}}` when the
call ends. Fields have the names of the JSON WebSocket, and a result with one field is that field's value. The first
command is `connect`. `receive` takes exactly `count` events from the subscription. `ack_message` marks the received
event at `index`, counted over all of them. `echo` handles `count` messages in the language's usual loop: it blocks for
`work_ms`, and sends once without awaiting the result. `exit` ends the program normally, without closing the client.
`consume` acknowledges `count` messages, retains no event, and returns the sum of their sequences.

`listcast bench features` also uses the Python and TypeScript drivers. Its `connect` has no limits. `batch` runs
`commands` with up to `depth` unresolved, and returns their `results` and the `seconds` that they took.
`receive_messages` takes `count` messages, and skips other events.
"""

import itertools
import json
import subprocess
import sys
import threading
from collections.abc import Callable
from concurrent.futures import Future, wait
from pathlib import Path
from typing import Any

import listcast

from .executables import REPOSITORY, get_executable
from .messages import Item, encode_payload
from .node import Node
from .polling import TIMEOUT, SetupError, require

DRIVER_COMMANDS: dict[str, list[str | Path]] = {
    "rust": [get_executable("client-driver")],
    "typescript": ["node", REPOSITORY / "sdk/typescript/build/tools/driver.js"],
    "python": [sys.executable, REPOSITORY / "sdk/python/tools/driver.py"],
}


def get_result(future: Future[Any]) -> Any:
    answer = future.result(2 * TIMEOUT)
    require("error" not in answer, f"expected a result, got {answer.get('error')}")
    return answer["result"]


def get_error(future: Future[Any]) -> tuple[str, str]:
    """Returns the outcome and the code of a failed call."""
    answer = future.result(2 * TIMEOUT)
    assert "error" in answer, f"expected an error, got {answer}"
    return answer["error"]["outcome"], answer["error"]["code"]


class Driver:
    def __init__(self, command: list[str | Path], start_process: Callable[..., Any] = subprocess.Popen) -> None:
        self.process: subprocess.Popen[str] = start_process(
            command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True
        )
        self._event_count = 0
        self._receive_call: Future[Any] | None = None
        self._ids = itertools.count()
        self._write_lock = threading.Lock()
        self._futures: dict[int, Future[Any]] = {}
        self._reader = threading.Thread(target=self._read_answers, daemon=True)
        self._reader.start()

    @property
    def process_id(self) -> int:
        return self.process.pid

    def start_call(self, op: str, **fields: object) -> Future[Any]:
        command_id = next(self._ids)
        future = self._futures[command_id] = Future()
        with self._write_lock:
            print(json.dumps({"id": command_id, "op": op, **fields}), file=self.process.stdin, flush=True)
        return future

    def call(self, op: str, **fields: object) -> Any:
        return get_result(self.start_call(op, **fields))

    def start_send(self, group: str, payload: str | bytes, **fields: object) -> Future[Any]:
        return self.start_call("send", group=group, payload=encode_payload(payload), **fields)

    def start_connect(self, **fields: object) -> Future[Any]:
        limits = {"timeout_ms": int(TIMEOUT * 1000), "max_pending_operations": 1 << 18, "window_bytes": 1 << 20}
        return self.start_call("connect", **limits | fields)

    def receive_event(self, timeout_s: float) -> Item | None:
        """Returns the next event with its `index` for `ack_message`, or None after `timeout_s`."""
        self._receive_call = self._receive_call or self.start_call("receive", count=1)
        if not wait([self._receive_call], timeout_s).done:
            return None
        call, self._receive_call = self._receive_call, None
        self._event_count += 1
        return {**get_result(call)[0], "index": self._event_count - 1}

    def receive_message(self, timeout_s: float) -> Item | None:
        """Like `receive_event`, but skips the events that are not messages."""
        while (event := self.receive_event(timeout_s)) and event["type"] != "message":
            pass
        return event

    def exit(self) -> None:
        self.start_call("exit")
        assert self.process.wait(TIMEOUT) == 0

    def kill(self) -> None:
        self.process.kill()
        self.process.wait()
        self._reader.join()

    def _read_answers(self) -> None:
        assert self.process.stdout
        for line in self.process.stdout:
            answer = json.loads(line)
            self._futures.pop(answer["id"]).set_result(answer)
        for future in list(self._futures.values()):
            future.set_exception(SetupError("the driver process has ended"))


async def connect_client(node: Node) -> listcast.Client:
    """Connects the Python client in this process."""
    return await listcast.connect(node.api_address, node.read_token())


def get_release_driver_command(language: str) -> list[str | Path]:
    """Like `DRIVER_COMMANDS`, with the release build of the Rust driver."""
    return [get_executable("client-driver", "release")] if language == "rust" else DRIVER_COMMANDS[language]


def connect_driver(language: str, node: Node, address: str | None = None) -> Driver:
    """Connects a client with its library's default limits to `address`, or else through the data directory of `node`.

    The Rust driver is the release build. The process ends with the cluster.
    """
    driver = Driver(get_release_driver_command(language), node.cluster.start_process)
    target = (
        {"address": address, "token": node.read_token()} if address else {"data_directory": str(node.data_directory)}
    )
    get_result(driver.start_connect(**target, timeout_ms=10_000, window_bytes=256 << 10))
    return driver
