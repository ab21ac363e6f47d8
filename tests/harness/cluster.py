"""A cluster of real nodes, and the operator's procedures that involve several of them."""

import contextlib
import os
import shutil
import signal
import subprocess
import time
from collections.abc import Iterable, Iterator, Mapping, Sequence
from pathlib import Path
from typing import Any, Self

from .executables import RELEASE_EXECUTABLE, REPOSITORY, get_executable
from .messages import Item
from .namespaces import run_shell
from .networks import HostLoopback, Network
from .node import EPHEMERAL_ADDRESS, Node
from .polling import SetupError, poll_until, require

MAX_SEED_COUNT = 12


class Cluster:
    """A context manager, which kills its processes and deletes the nodes' data at its end.

    The logs stay in `directory`. By default it runs the debug build on ephemeral ports of the host's
    loopback interface, which needs no root.
    `environment` is added to that of each node. `is_in_memory` puts all data directories on one tmpfs of 4 GiB.
    """

    def __init__(
        self,
        directory: Path,
        *,
        init_arguments: Iterable[str] = (),
        executable: Path | None = None,
        network: Network | None = None,
        environment: Mapping[str, str] | None = None,
        is_in_memory: bool = False,
    ) -> None:
        self.log_directory, self.directory = directory, directory / "data"
        self.secret_file = self.directory / "secret"
        self.init_arguments, self.environment = list(init_arguments), dict(environment or {})
        self.executable = executable or get_executable("listcast")
        self.network = network or HostLoopback()
        self.nodes: list[Node] = []
        self._processes: list[subprocess.Popen[Any]] = []
        self._mount_points: list[Path] = []
        self._is_closed = False
        require(self.executable.is_file(), f"{self.executable} is not built")
        self.directory.mkdir(parents=True)
        if is_in_memory:
            self._mount_tmpfs(self.directory, 4096)

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_exception_info: object) -> None:
        self.close()

    def close(self) -> None:
        self._is_closed = True
        for process in self._processes:
            process.kill()
        for process in self._processes:
            process.wait()
        while self._mount_points:
            run_shell(f"umount --lazy {self._mount_points.pop()}")
        shutil.rmtree(self.directory, ignore_errors=True)

    @property
    def storage_nodes(self) -> list[Node]:
        return [node for node in self.nodes if node.is_storage]

    @property
    def member_nodes(self) -> list[Node]:
        """The nodes with `--no-storage`."""
        return [node for node in self.nodes if not node.is_storage]

    def start_process(
        self, command: Sequence[str | Path], environment: Mapping[str, str] | None = None, **options: Any
    ) -> subprocess.Popen[Any]:
        """Starts a process that ends with the cluster, and that imports this checkout's Python client."""
        require(not self._is_closed, f"cannot start {command[0]}, because the cluster is closed")
        variables = {**os.environ, "PYTHONPATH": str(REPOSITORY / "sdk/python/src"), **(environment or {})}
        process = subprocess.Popen(command, env=variables, **options)
        self._processes.append(process)
        return process

    # Adding nodes

    def create_node(
        self,
        is_storage: bool = True,
        arguments: Iterable[str | Path] = (),
        site: str | None = None,
        disk_mib: int | None = None,
    ) -> Node:
        """Returns a node that is not started yet. The first one runs `init`. `disk_mib` gives it a tmpfs."""
        node = Node(self, len(self.nodes), is_storage, [*arguments, *(["--site", site] if site else [])])
        node.disk.mkdir()
        if disk_mib:
            self._mount_tmpfs(node.disk, disk_mib)
        if not self.nodes:
            node.run_command("init", "--secret-file", self.secret_file, *self.init_arguments)
        self.network.attach_node(node)
        self.nodes.append(node)
        return node

    def add_node(self, **options: Any) -> Node:
        """Starts a node with the `options` of `create_node`, and waits until it is ready."""
        node = self.create_node(**options)
        node.start()
        return node

    def add_member(self, **options: Any) -> Node:
        return self.add_node(is_storage=False, **options)

    def add_nodes(
        self,
        storage_count: int,
        member_count: int = 0,
        storage_arguments: Sequence[str | Path] = (),
        disk_mib: int | Sequence[int] | None = None,
    ) -> None:
        """Adds nodes one after the other, and waits until the shards have their replicas."""
        for index in range(storage_count):
            size_mib = disk_mib[index] if isinstance(disk_mib, Sequence) else disk_mib
            self.add_node(arguments=storage_arguments, disk_mib=size_mib)
        for _ in range(member_count):
            self.add_member()
        self.wait_until_settled()

    def list_seeds(self, node: Node) -> list[str]:
        """Returns the default seeds of `node`. Another process can take the ephemeral port of a stopped node."""
        nodes = [other for other in self.storage_nodes if other.is_running() or not node.has_ephemeral_ports]
        return [other.address for other in nodes if other.address != EPHEMERAL_ADDRESS][:MAX_SEED_COUNT]

    # The cluster's state

    def get_status(self) -> Item:
        """Returns the body of `GET /v1/cluster` from the last storage node that runs. It may be an error."""
        nodes = [node for node in self.storage_nodes if node.is_running()]
        require(nodes, "no storage node runs")
        return dict(nodes[-1].send_http("GET", "/v1/cluster")[1])

    def is_settled(self) -> bool:
        status = self.get_status()
        counts = [status.get("unavailable_shard_count"), status.get("under_replicated_shard_count")]
        # Release 0.1.0 does not count the moving shards.
        return counts == [0, 0] and not status.get("moving_shard_count") and not status.get("outage")

    def is_complete(self) -> bool:
        """Returns whether the cluster is settled, all its nodes are ready, and five controllers vote."""
        voters = [controller for controller in self.get_status().get("controllers", []) if controller["is_voter"]]
        return all(node.is_ready() for node in self.nodes) and len(voters) >= 5 and self.is_settled()

    def wait_until_settled(self, timeout_s: float = 90) -> None:
        if not poll_until(self.is_settled, timeout_s):
            raise SetupError(f"the cluster is not settled after {timeout_s} s: {self.get_status()}")
        time.sleep(1.5)

    def find_leader(self) -> Node:
        """Returns the node that leads the controllers."""
        nodes = (node for node in self.storage_nodes if node.is_running())
        return next(node for node in nodes if node.get_json("/v1/status")["roles"]["is_controller_leader"])

    # Procedures

    def start_nodes(self, nodes: Sequence[Node]) -> None:
        """Starts all of `nodes` at once, and waits until they are ready."""
        for node in nodes:
            node.start_process()
        for node in nodes:
            node.wait_until_ready()

    def stop_nodes(self, nodes: Iterable[Node], signal_number: int = signal.SIGTERM) -> None:
        """Signals all of `nodes` at once, and waits for their exit."""
        running_nodes = [node for node in nodes if node.is_running()]
        for node in running_nodes:
            node.process.send_signal(signal_number)
        for node in running_nodes:
            node.process.wait(30)

    def kill_nodes(self, nodes: Iterable[Node]) -> None:
        self.stop_nodes(nodes, signal.SIGKILL)

    def restart_nodes(self, nodes: Sequence[Node]) -> None:
        self.stop_nodes(nodes)
        self.start_nodes(nodes)

    def upgrade_nodes(self, executable: Path = RELEASE_EXECUTABLE) -> None:
        """Stops all nodes, and starts them with `executable`."""
        self.set_executable(executable)
        self.restart_nodes(self.nodes)
        self.wait_until_settled()

    def set_executable(self, executable: Path) -> None:
        """Applies to the next start of each node."""
        self.executable = executable
        for node in self.nodes:
            node.executable = executable

    def back_up_nodes(self, nodes: Sequence[Node]) -> None:
        """Stops `nodes`, saves their images, and starts them again."""
        self.stop_nodes(nodes)
        for node in nodes:
            node.save_image()
        self.start_nodes(nodes)
        self.wait_until_settled()

    def restore_nodes(self, nodes: Sequence[Node]) -> None:
        """Stops all storage nodes, and starts `nodes` from their images. They need not become ready."""
        self.stop_nodes(self.storage_nodes)
        for node in nodes:
            node.restore_image()
        for node in nodes:
            node.start_process()
        time.sleep(2)

    def _mount_tmpfs(self, path: Path, size_mib: int) -> None:
        run_shell(f"mount -t tmpfs -o size={size_mib}m tmpfs {path}")
        self._mount_points.append(path)


@contextlib.contextmanager
def start_host_cluster(directory: Path, storage_count: int = 5, executable: Path | None = None) -> Iterator[Cluster]:
    """Starts a cluster that needs no root, and has a replica of each shard on each of its storage nodes."""
    with Cluster(directory, init_arguments=[f"--replicas={storage_count}"], executable=executable) as cluster:
        cluster.add_nodes(storage_count)
        yield cluster
