"""Real `listcast node` processes on the loopback interface."""

import json
import os
import re
import signal
import subprocess
import time
import urllib.request
from collections.abc import Callable
from pathlib import Path
from typing import Any, Self

REPOSITORY = Path(__file__).resolve().parents[2]
# An upper bound for a loaded machine. Only a failing test waits this long.
TIMEOUT = 60.0
HTTP_CLIENT = urllib.request.build_opener(urllib.request.ProxyHandler({}))


def get_executable(name: str, profile: str = "debug") -> Path:
    return REPOSITORY / os.environ.get("CARGO_TARGET_DIR", "target") / profile / name


def wait_until(condition: Callable[[], bool], description: str) -> None:
    deadline = time.monotonic() + TIMEOUT
    while not condition():
        assert time.monotonic() < deadline, f"timed out after {TIMEOUT} s waiting for {description}"
        time.sleep(0.02)


class Node:
    def __init__(self, cluster: "Cluster", name: str, *arguments: str) -> None:
        self.cluster = cluster
        self.data_directory = cluster.directory / name
        self.arguments = [f"--data-dir={self.data_directory}", f"--secret-file={cluster.directory / 'secret'}"]
        self.node_arguments = ["--host", name, *arguments]
        self.addresses = {"listen": "127.0.0.1:0"}
        self.process: subprocess.Popen[bytes] | None = None

    @property
    def token(self) -> str:
        return (self.data_directory / "api.token").read_text().strip()

    def start(self) -> None:
        self.start_process()
        self.wait_until_ready()

    def start_process(self) -> None:
        """A restart keeps the peer port and changes the API port."""
        (self.data_directory / "addresses.json").unlink(missing_ok=True)
        seeds = [f"--seed={node.addresses['listen']}" for node in self.cluster.nodes if node.process]
        command = [str(self.cluster.executable), "node", *self.arguments, *self.node_arguments, *seeds]
        with self.data_directory.with_suffix(".log").open("ab") as log:
            addresses = ["--listen", self.addresses["listen"], "--api", "127.0.0.1:0"]
            self.process = subprocess.Popen([*command, *addresses], stdout=log, stderr=log)

    def wait_until_ready(self) -> None:
        wait_until(self._check_ready, f"{self.data_directory} to be ready")
        self.peer_id = self.get_json("/v1/status")["peer_id"]

    def stop(self, signal_number: int = signal.SIGKILL) -> None:
        if self.process:
            self.process.send_signal(signal_number)
            self.process.wait(TIMEOUT)
            self.process = None

    def pause_process(self) -> None:
        """Returns once all threads have stopped."""
        assert self.process
        self.process.send_signal(signal.SIGSTOP)
        os.waitpid(self.process.pid, os.WUNTRACED)

    def call_route(self, method: str, path: str, body: bytes | None = None) -> str:
        headers = {"Authorization": f"Bearer {self.token}"}
        request = urllib.request.Request(f"http://{self.addresses['api']}{path}", body, headers, method=method)
        with HTTP_CLIENT.open(request, timeout=TIMEOUT) as response:
            return str(response.read(), "utf-8")

    def get_json(self, path: str) -> Any:
        return json.loads(self.call_route("GET", path))

    def get_metric(self, name: str) -> float:
        return float(re.findall(f"^listcast_{name} (.*)$", self.call_route("GET", "/metrics"), re.MULTILINE)[0])

    def run_command(self, *arguments: str, **options: Any) -> None:
        command = [str(self.cluster.executable), *arguments, f"--data-dir={self.data_directory}"]
        subprocess.run(command, check=True, stdout=subprocess.DEVNULL, text=True, **options)

    def _check_ready(self) -> bool:
        assert self.process and self.process.poll() is None, self.data_directory.with_suffix(".log").read_text()
        try:
            self.addresses = json.loads((self.data_directory / "addresses.json").read_text())
            return bool(self.get_json("/v1/status")["is_ready"])
        except (OSError, ValueError):
            return False


class Cluster:
    """A context manager. `nodes` are the storage nodes, and `members` the nodes without storage."""

    def __init__(self, directory: Path, node_count: int = 5, executable: Path | None = None) -> None:
        self.directory = directory
        self.executable = executable or get_executable("listcast")
        self.nodes = [Node(self, f"node-{index}") for index in range(node_count)]
        self.members: list[Node] = []

    def __enter__(self) -> Self:
        command = [str(self.executable), "init", *self.nodes[0].arguments, f"--replicas={len(self.nodes)}"]
        subprocess.run(command, check=True, stdout=subprocess.DEVNULL)
        try:
            for node in self.nodes:
                node.start()
            self.wait_until_settled()
        except BaseException:
            self.__exit__()
            raise
        return self

    def __exit__(self, *_exception_info: object) -> None:
        for node in self.members + self.nodes:
            node.stop()

    def add_member(self) -> Node:
        """Starts a new peer, which has no groups and no subscriber."""
        node = Node(self, f"member-{len(self.members)}", "--no-storage")
        self.members.append(node)
        node.start()
        return node

    def wait_until_settled(self) -> None:
        def check_settled() -> bool:
            try:
                status = self.nodes[0].get_json("/v1/cluster")
            except OSError:
                return False
            return not any(status[f"{state}_shard_count"] for state in ("unavailable", "under_replicated", "moving"))

        wait_until(check_settled, "every shard to have its replicas")
