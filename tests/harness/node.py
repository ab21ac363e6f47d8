"""One `listcast node`: its process, its data directory and its API."""

import base64
import collections
import contextlib
import http.client
import json
import os
import shutil
import signal
import socket
import subprocess
import time
from collections.abc import Callable, Iterable, Mapping, Sequence
from pathlib import Path
from typing import TYPE_CHECKING, Any

from .messages import Item, Messages, encode_payload, find_delivery_error, get_messages
from .polling import TIMEOUT, SetupError, poll_until, require
from .stream import Stream

if TYPE_CHECKING:
    from .cluster import Cluster
    from .networks import Machine

EPHEMERAL_ADDRESS = "127.0.0.1:0"


class HttpError(SetupError, OSError):
    """A request that must succeed has failed. `status` is 0 if it got no answer."""

    def __init__(self, description: str, status: int) -> None:
        super().__init__(description)
        self.status = status


class Node:
    """A test may change the attributes between two starts."""

    def __init__(self, cluster: "Cluster", index: int, is_storage: bool, arguments: Iterable[str | Path]) -> None:
        self.cluster, self.index, self.is_storage, self.arguments = cluster, index, is_storage, list(arguments)
        self.name = self.host = f"node-{index}"
        self.executable, self.environment = cluster.executable, dict(cluster.environment)
        self.secret_file = cluster.secret_file
        self.disk = cluster.directory / f"disk-{index}"
        self.data_directory = self.disk / self.name
        self.image_directory = cluster.directory / f"image-{index}"
        self.log_file = cluster.log_directory / f"{self.name}.log"
        # The cluster's network replaces these. With ephemeral ports, a restart changes only that of the API.
        self.address = self.api_address = EPHEMERAL_ADDRESS
        self.has_ephemeral_ports = True
        self.machine: Machine | None = None
        # If these are unset, the node binds `address`, and its seeds are the cluster's storage nodes.
        self.listen_address: str | None = None
        self.seeds: list[str] | None = None
        self.peer_id = ""
        self._process: subprocess.Popen[bytes] | None = None

    def __repr__(self) -> str:
        return self.name

    @property
    def ip(self) -> str:
        return self.address.rpartition(":")[0]

    # The process

    @property
    def process(self) -> subprocess.Popen[bytes]:
        """The last process, which may have exited."""
        if self._process is None:
            raise SetupError(f"{self} has never been started")
        return self._process

    def start(self) -> None:
        self.start_process()
        self.wait_until_ready()

    def start_process(self, seeds: Sequence[str] | None = None) -> None:
        command = self.build_command("node", "--secret-file", self.secret_file, "--host", self.host, *self.arguments)
        command += ["--listen", self.listen_address or self.address]
        command += ["--api", EPHEMERAL_ADDRESS if self.has_ephemeral_ports else self.api_address]
        command += [f"--seed={seed}" for seed in seeds or self.seeds or self.cluster.list_seeds(self)]
        command += [] if self.is_storage else ["--no-storage"]
        if self.has_ephemeral_ports:
            (self.data_directory / "addresses.json").unlink(missing_ok=True)
        with self.log_file.open("ab") as log:
            options = {"stdin": subprocess.DEVNULL, "stdout": log, "stderr": log}
            self._process = self.cluster.start_process(command, self.environment, **options)

    def is_running(self) -> bool:
        return self._process is not None and self._process.poll() is None

    def is_ready(self) -> bool:
        if self.has_ephemeral_ports:
            try:
                addresses = json.loads((self.data_directory / "addresses.json").read_text())
            except (OSError, ValueError):
                return False
            self.address, self.api_address = addresses["listen"], addresses.get("local_api", addresses["api"])
        return self.send_http("GET", "/healthz", timeout_s=2)[0] == 200

    def wait_until_ready(self, timeout_s: float = TIMEOUT) -> None:
        is_in_time = poll_until(lambda: not self.is_running() or self.is_ready(), timeout_s, 0.02)
        if not is_in_time or not self.is_running():
            state = f"exited with {self.process.returncode}" if is_in_time else f"is not ready after {timeout_s} s"
            raise SetupError(f"{self} {state}: {self.log_file.read_text()[-600:]}")
        self.peer_id = self.get_json("/v1/status")["peer_id"]

    def stop_process(self, signal_number: int = signal.SIGTERM) -> int:
        """Returns the exit code."""
        self.process.send_signal(signal_number)
        return self.process.wait(30)

    def kill_process(self) -> None:
        if self.is_running():
            self.stop_process(signal.SIGKILL)

    def pause_process(self) -> None:
        """Returns once all threads have stopped."""
        self.process.send_signal(signal.SIGSTOP)
        os.waitpid(self.process.pid, os.WUNTRACED)

    def resume_process(self) -> None:
        self.process.send_signal(signal.SIGCONT)

    # The data directory

    def read_token(self, role: str = "api") -> str:
        return (self.data_directory / f"{role}.token").read_text().strip()

    def save_image(self) -> None:
        """Copies the data directory. A running process is paused meanwhile, as by a snapshot of its disk."""
        if is_running := self.is_running():
            self.pause_process()
        self.copy_data_directory()
        if is_running:
            self.resume_process()

    def copy_data_directory(self) -> None:
        """Like `save_image`, for a process that is stopped or already paused."""
        shutil.rmtree(self.image_directory, ignore_errors=True)
        shutil.copytree(self.data_directory, self.image_directory)

    def restore_image(self) -> None:
        shutil.rmtree(self.data_directory)
        shutil.copytree(self.image_directory, self.data_directory)

    def erase_disk(self) -> None:
        """Keeps only `identity.key`, as the manual does when it replaces a disk."""
        key = (self.data_directory / "identity.key").read_bytes()
        shutil.rmtree(self.data_directory)
        self.data_directory.mkdir(0o700)
        (self.data_directory / "identity.key").write_bytes(key)

    def get_segment_mib(self) -> float:
        byte_count = 0
        for path in self.data_directory.glob("shards/segment-*"):
            with contextlib.suppress(FileNotFoundError):
                byte_count += path.stat().st_size
        return round(byte_count / 2**20, 1)

    # The command line

    def build_command(self, *arguments: str | Path) -> list[str | Path]:
        prefix = self.machine.prefix if self.machine else []
        return [*prefix, self.executable, *arguments, "--data-dir", self.data_directory]

    def try_command(self, *arguments: str | Path, timeout_s: float = 90, input: str = "") -> tuple[int | None, str]:
        """Returns the exit code, which is None after `timeout_s`, and both outputs."""
        try:
            result = subprocess.run(
                self.build_command(*arguments),
                input=input.encode(),
                stdout=subprocess.PIPE,
                stderr=subprocess.STDOUT,
                timeout=timeout_s,
            )
            return result.returncode, result.stdout.decode().strip()
        except subprocess.TimeoutExpired as error:
            return None, (error.stdout or b"").decode().strip()

    def run_command(self, *arguments: str | Path, timeout_s: float = 90, input: str = "") -> str:
        """Returns the output of a command that must succeed."""
        exit_code, output = self.try_command(*arguments, timeout_s=timeout_s, input=input)
        require(exit_code == 0, f"{arguments} on {self} exited with {exit_code}: {output}")
        return output

    def create_successor_secret(self) -> None:
        """Replaces this node's secret file, and reloads it on each running node that has the same file."""
        new_file = self.secret_file.with_suffix(".successor")
        subprocess.run([self.executable, "secret", "create-successor", new_file], check=True, stdout=subprocess.DEVNULL)
        new_file.replace(self.secret_file)
        for node in self.cluster.nodes:
            if node.is_running() and node.secret_file == self.secret_file:
                node.run_command("secret", "reload")

    def force_recovery(self) -> None:
        """Starts a successor cluster, which the nodes with this node's secret file join."""
        self.create_successor_secret()
        self.run_command("cluster", "recover", "--accept-data-loss")

    # HTTP

    def connect_socket(self, timeout_s: float) -> socket.socket:
        """Opens a TCP connection to the API."""
        host, _, port = self.api_address.rpartition(":")
        # The API on the loopback interface of a machine can only be reached from that machine.
        with self.machine.enter_network() if self.machine and host == "127.0.0.1" else contextlib.nullcontext():
            connection = socket.create_connection((host, int(port)), timeout_s)
        connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        return connection

    def send_http(
        self,
        method: str,
        path: str,
        body: Item | str | bytes | None = None,
        headers: Mapping[str, str] | None = None,
        timeout_s: float = 15,
        role: str = "api",
    ) -> tuple[int, Any]:
        """Returns the status and the body, parsed if it is JSON. The status is 0 if there is no answer."""
        with contextlib.closing(http.client.HTTPConnection(self.api_address)) as connection:
            try:
                headers = {"Authorization": f"Bearer {self.read_token(role)}", **(headers or {})}
                connection.sock = self.connect_socket(timeout_s)
                connection.request(method, path, json.dumps(body) if isinstance(body, dict) else body, headers)
                response = connection.getresponse()
                text = response.read().decode()
            except (OSError, http.client.HTTPException) as error:
                return 0, {"code": repr(error)}
        return response.status, json.loads(text) if text.startswith("{") else text

    def call_route(self, method: str, path: str, body: Item | str | bytes | None = None, role: str = "api") -> Any:
        """Returns the body of a request that must succeed."""
        status, answer = self.send_http(method, path, body, timeout_s=TIMEOUT, role=role)
        if not 200 <= status < 300:
            raise HttpError(f"{method} {path} on {self} failed with the status {status}: {answer}", status)
        return answer

    def get_json(self, path: str, role: str = "api") -> Any:
        return self.call_route("GET", path, role=role)

    def get_field(self, name: str, path: str = "/v1/status") -> Any:
        """Returns a field of the answer to `GET path`, or None if there is none within 2 s."""
        status, answer = self.send_http("GET", path, timeout_s=2)
        return answer.get(name) if status == 200 else None

    def get_metrics(self) -> dict[str, float]:
        """Returns each sample by its name, with its labels and without the prefix `listcast_`."""
        rows = (line.rsplit(" ", 1) for line in self.call_route("GET", "/metrics").splitlines() if line[0] != "#")
        return {name.removeprefix("listcast_"): float(value) for name, value in rows}

    def get_metric(self, name: str) -> float:
        return self.get_metrics()[name]

    def create_group(self, group: str, members: Iterable["Node"], **settings: Any) -> None:
        self.call_route("PUT", f"/v1/groups/{group}", {"members": [node.peer_id for node in members], **settings})

    def send_message(
        self, group: str, payload: str | bytes, idempotency_key: str | None = None, timeout_ms: int = 10_000
    ) -> tuple[int, Any]:
        """Returns the status and the body."""
        path = f"/v1/groups/{group}/messages?timeout_ms={timeout_ms}"
        headers = {"Idempotency-Key": idempotency_key} if idempotency_key else None
        return self.send_http("POST", path, payload, headers, timeout_ms / 1000 + 5)

    def save_message(self, group: str, payload: str | bytes = "payload", idempotency_key: str | None = None) -> int:
        """Returns the sequence of a send that must succeed."""
        status, answer = self.send_message(group, payload, idempotency_key)
        require(status == 200, f"the send of {self} to {group} failed with the status {status}: {answer}")
        return int(answer["sequence"])

    def get_cursors(self, group: str) -> dict[str, int]:
        """Returns the replicated ack of each member, by peer ID."""
        members = self.get_json(f"/v1/groups/{group}/members")["members"]
        return {member["peer_id"]: member["cursor"] for member in members}

    def read_retained_messages(self, groups: Iterable[str]) -> Messages:
        """Reads all pages of `groups`."""
        messages = {}
        for group in groups:
            after = 0
            while after is not None:
                page = self.get_json(f"/v1/groups/{group}/messages?after={after}")
                messages.update(
                    {(group, row["sequence"]): base64.b64decode(row["payload"]) for row in page["messages"]}
                )
                after = page["next_after"]
        return messages

    # WebSocket

    def get_cluster_id(self) -> str:
        """Returns the `cluster_id` of a new session."""
        with contextlib.closing(Stream(self)) as stream:
            return str(stream.require_result("session")["cluster_id"])

    def save_messages(
        self, groups: Sequence[str], message_count: int, payload_bytes: int = 100, label: str = "message"
    ) -> Messages:
        """Saves `message_count` messages per group, with 200 in flight. It repeats those that are `overloaded`."""
        sends = (
            (group, f"{label}/{group}/{index}/".encode().ljust(payload_bytes, b"."))
            for index in range(message_count)
            for group in groups
        )
        unsent, deadline = collections.deque(enumerate(sends)), time.monotonic() + 170
        unanswered: dict[int, tuple[str, bytes]] = {}
        saved: Messages = {}
        with contextlib.closing(Stream(self, 15)) as stream:
            while unsent or unanswered:
                require(time.monotonic() < deadline, f"the sends of {self} have not ended after 170 s")
                batch = [unsent.popleft() for _ in range(min(len(unsent), 200 - len(unanswered)))]
                unanswered.update(batch)
                stream.send_requests(
                    *(
                        {"op": "send", "id": request_id, "group": group, "payload": encode_payload(payload)}
                        for request_id, (group, payload) in batch
                    )
                )
                for answer in stream.receive_items():
                    group, payload = unanswered.pop(answer["id"])
                    if answer["type"] == "result":
                        saved[group, answer["sequence"]] = payload
                    else:
                        require(answer["code"] == "overloaded", f"a send of {self} to {group} failed: {answer}")
                        unsent.append((answer["id"], (group, payload)))
        return saved

    def receive_events(
        self,
        is_complete: Callable[[list[Item]], object],
        timeout_s: float,
        cursors: Mapping[str, int] | None = None,
        **fields: Any,
    ) -> list[Item]:
        """Subscribes, and returns the events and errors until `is_complete` or `timeout_s`. It acknowledges nothing."""
        events: list[Item] = []
        with contextlib.closing(Stream(self, 0.3)) as stream:
            deadline = time.monotonic() + timeout_s
            stream.start_call("subscribe", takeover=True, cursors=cursors or {}, **fields)
            while time.monotonic() < deadline and not is_complete(events):
                events += [item for item in stream.receive_items() if item["type"] != "result"]
        return events

    def receive_through(
        self, saved: Messages, timeout_s: float = 20, cursors: Mapping[str, int] | None = None
    ) -> list[Item]:
        """Like `receive_events`, until each sequence of `saved` has arrived."""
        return self.receive_events(lambda events: get_messages(events).keys() >= saved.keys(), timeout_s, cursors)

    def assert_delivery(self, saved: Messages, timeout_s: float = 20, cursors: Mapping[str, int] | None = None) -> None:
        """Asserts that a new subscription gets exactly the messages `saved`."""
        error = find_delivery_error(self.receive_through(saved, timeout_s, cursors), saved)
        assert error is None, error
