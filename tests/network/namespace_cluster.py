"""A cluster of real nodes, each in a network namespace of its own on one bridge."""

import asyncio
import contextlib
import ctypes
import json
import os
import subprocess
import time
import urllib.request
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any

import listcast

REPOSITORY = Path(__file__).parents[2]
BINARY = os.environ.get("LISTCAST_BINARY", str(REPOSITORY / "target/release/listcast"))
PORT = 7400
CLONE_NEWNET = 0x40000000
LIBC = ctypes.CDLL(None, use_errno=True)
HTTP_OPENER = urllib.request.build_opener(urllib.request.ProxyHandler({}))


def run_shell(script: str) -> None:
    subprocess.run(["sh", "-ec", script], check=True, stdout=subprocess.DEVNULL)


def open_current_namespace() -> int:
    return os.open("/proc/thread-self/ns/net", os.O_RDONLY)


@contextlib.contextmanager
def enter_namespace(descriptor: int | None) -> Iterator[None]:
    """Moves the calling thread into the network namespace `descriptor`, or into a new one."""
    previous = open_current_namespace()
    try:
        if LIBC.unshare(CLONE_NEWNET) if descriptor is None else LIBC.setns(descriptor, CLONE_NEWNET):
            raise OSError(ctypes.get_errno(), "cannot enter a network namespace; these tests need root")
        yield
    finally:
        LIBC.setns(previous, CLONE_NEWNET)
        os.close(previous)


async def wait_until(description: str, timeout: float, condition: Callable[[], object]) -> None:
    """Fails unless `condition` holds within `timeout` seconds, and prints the time that it took."""
    start_time = time.monotonic()
    while not condition():
        assert time.monotonic() - start_time < timeout, f"not within {timeout} s: {description}"
        await asyncio.sleep(0.05)
    print(f"{description}: {time.monotonic() - start_time:.1f} s")


class Node:
    """Peers use the network 192.0.2.0/24. The API has an address of its own, which faults of that network spare."""

    def __init__(self, directory: Path, number: int) -> None:
        self.ip = f"192.0.2.{number}"
        self.api_address = f"198.51.100.{number}:{PORT}"
        self.data_directory = directory / f"node-{number}"
        self.arguments = ["--data-dir", str(self.data_directory), "--secret-file", str(directory / "secret")]
        self.process: subprocess.Popen[bytes] | None = None
        with enter_namespace(None):
            self.namespace = open_current_namespace()
        namespace_path = f"/proc/{os.getpid()}/fd/{self.namespace}"
        run_shell(f"""ip link add name port{number} type veth peer name eth0 netns {namespace_path}
            ip link set port{number} master bridge0 up""")
        self.run_shell(f"""ip link set lo up; ip link set eth0 up
            ip address add {self.ip}/24 dev eth0; ip address add 198.51.100.{number}/24 dev eth0""")

    def run_shell(self, script: str) -> None:
        with enter_namespace(self.namespace):
            run_shell(script)

    def initialize_cluster(self, *arguments: str) -> None:
        subprocess.run([BINARY, "init", *self.arguments, *arguments], check=True, capture_output=True)

    def start_process(self, seed: "Node", *arguments: str) -> None:
        self.kill_process()
        command = [BINARY, "node", *self.arguments, "--listen", f"0.0.0.0:{PORT}", "--api", self.api_address]
        command += ["--host", self.data_directory.name, "--seed", f"{seed.ip}:{PORT}", *arguments]
        with enter_namespace(self.namespace), self.data_directory.with_suffix(".log").open("ab") as log:
            self.process = subprocess.Popen(command, stdout=log, stderr=log)

    def kill_process(self) -> None:
        if self.process:
            self.process.kill()
            self.process.wait()

    def drop_packets(self, hook: str, condition: str) -> None:
        """Silently drops the packets that the node receives (`hook` "input") or sends ("output")."""
        port = f"port{self.data_directory.name.removeprefix('node-')}"
        chain, interface = ("postrouting", "oifname") if hook == "input" else ("prerouting", "iifname")
        rule = f"type filter hook {chain} priority 0; {interface} {port} {condition} drop;"
        run_shell(f"nft 'table bridge faults {{ chain {chain} {{ {rule} }}; }}'")

    def read_token(self) -> str:
        return (self.data_directory / "api.token").read_text().strip()

    def get_field(self, name: str, path: str = "status") -> Any:
        """Returns a field of the answer to `GET /v1/{path}`, or None if there is no answer."""
        try:
            headers = {"Authorization": f"Bearer {self.read_token()}"}
            request = urllib.request.Request(f"http://{self.api_address}/v1/{path}", headers=headers)
            with HTTP_OPENER.open(request, timeout=2) as response:
                return json.load(response)[name]
        except OSError:
            return None

    async def connect_client(self) -> listcast.Client:
        return await listcast.connect(self.api_address, self.read_token())


class Cluster:
    """Must be created in a new network namespace, which gets the bridge."""

    def __init__(self, directory: Path) -> None:
        self.directory = directory
        self.nodes: list[Node] = []
        run_shell("""ip link add name bridge0 address 02:00:00:00:00:01 type bridge
            ip address add 198.51.100.254/24 dev bridge0; ip link set bridge0 up""")

    def add_node(self) -> Node:
        self.nodes.append(Node(self.directory, len(self.nodes) + 1))
        return self.nodes[-1]

    async def start_nodes(self, node_count: int) -> None:
        founder, *others = (self.add_node() for _ in range(node_count))
        founder.initialize_cluster("--shards", "8")
        founder.start_process(others[0])
        for node in others:
            node.start_process(founder)
        await wait_until("the cluster has settled", 60, self.is_settled)

    def is_settled(self) -> bool:
        names = ["unavailable_shard_count", "under_replicated_shard_count", "moving_shard_count"]
        are_nodes_ready = all(node.get_field("is_ready") for node in self.nodes)
        voters = [voter for voter in self.nodes[0].get_field("controllers", "cluster") or [] if voter["is_voter"]]
        return (
            are_nodes_ready
            and len(voters) >= 5
            and all(self.nodes[0].get_field(name, "cluster") == 0 for name in names)
        )

    def find_leader(self) -> Node:
        return next(node for node in self.nodes if node.get_field("roles")["is_controller_leader"])

    def heal_network(self) -> None:
        run_shell("nft flush ruleset")

    def stop_nodes(self) -> None:
        for node in self.nodes:
            node.kill_process()
            os.close(node.namespace)
