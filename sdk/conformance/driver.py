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

import base64
import itertools
import json
import subprocess
import sys
import threading
from concurrent.futures import Future
from pathlib import Path
from typing import Any

from cluster import REPOSITORY, TIMEOUT, get_executable

DRIVER_COMMANDS: dict[str, list[str | Path]] = {
    "rust": [get_executable("client-driver")],
    "typescript": ["node", REPOSITORY / "sdk/typescript/build/tools/driver.js"],
    "python": [sys.executable, REPOSITORY / "sdk/python/tools/driver.py"],
}


def encode_payload(payload: str | bytes) -> str:
    return base64.b64encode(payload.encode() if isinstance(payload, str) else payload).decode()


def get_result(future: Future[Any]) -> Any:
    answer = future.result(2 * TIMEOUT)
    assert "error" not in answer, f"expected a result, got {answer['error']}"
    return answer["result"]


def get_error(future: Future[Any]) -> tuple[str, str]:
    """Returns the outcome and the code of a failed call."""
    answer = future.result(2 * TIMEOUT)
    assert "error" in answer, f"expected an error, got {answer}"
    return answer["error"]["outcome"], answer["error"]["code"]


class Driver:
    def __init__(self, command: list[str | Path]) -> None:
        self._process = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
        self._ids = itertools.count()
        self._write_lock = threading.Lock()
        self._futures: dict[int, Future[Any]] = {}
        self._reader = threading.Thread(target=self._read_answers, daemon=True)
        self._reader.start()

    @property
    def process_id(self) -> int:
        return self._process.pid

    def start_call(self, op: str, **fields: object) -> Future[Any]:
        command_id = next(self._ids)
        future = self._futures[command_id] = Future()
        with self._write_lock:
            print(json.dumps({"id": command_id, "op": op, **fields}), file=self._process.stdin, flush=True)
        return future

    def call(self, op: str, **fields: object) -> Any:
        return get_result(self.start_call(op, **fields))

    def start_send(self, group: str, payload: str | bytes, **fields: object) -> Future[Any]:
        return self.start_call("send", group=group, payload=encode_payload(payload), **fields)

    def start_connect(self, **fields: object) -> Future[Any]:
        limits = {"timeout_ms": int(TIMEOUT * 1000), "max_pending_operations": 1 << 18, "window_bytes": 1 << 20}
        return self.start_call("connect", **limits | fields)

    def exit(self) -> None:
        self.start_call("exit")
        assert self._process.wait(TIMEOUT) == 0

    def kill(self) -> None:
        self._process.kill()
        self._process.wait()
        self._reader.join()

    def _read_answers(self) -> None:
        assert self._process.stdout
        for line in self._process.stdout:
            answer = json.loads(line)
            self._futures.pop(answer["id"]).set_result(answer)
        for future in list(self._futures.values()):
            future.set_exception(RuntimeError("the driver process has ended"))
