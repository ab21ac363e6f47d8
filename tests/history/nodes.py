"""Asynchronous control of the nodes and links of a cluster. Overlapping faults may repeat each action."""

import asyncio
import shutil
import signal
from collections.abc import Iterable, Sequence

from harness import Cluster, Node, drop_packets
from harness.mqtt import MQTT_PORT
from harness.packet_filter import UDP
from harness.polling import poll_until_async

from .options import Options


class NodeControl:
    def __init__(self, cluster: Cluster, options: Options) -> None:
        self.cluster, self.options = cluster, options
        # The nodes that have not left the cluster for good.
        self.active: list[Node] = []
        # The nodes that a fault has stopped, and not started again yet.
        self.stopped_nodes: set[Node] = set()

    def create_node(self, is_storage: bool) -> Node:
        arguments = ["--disk-quota", self.options.disk_quota] if self.options.disk_quota else []
        arguments += self.options.node_arguments.split() + ([] if is_storage else self.options.member_arguments.split())
        node = self.cluster.create_node(is_storage, arguments, self.get_site(len(self.cluster.nodes)))
        node.arguments += [f"--mqtt={node.ip}:{MQTT_PORT}", "--mqtt-anonymous"] if self.options.device_count else []
        self.active.append(node)
        return node

    def get_site(self, index: int) -> str:
        return f"site-{index % self.options.site_count}"

    def start_nodes(self, nodes: Iterable[Node]) -> None:
        for node in nodes:
            self.stopped_nodes.discard(node)
            if node in self.active and not node.is_running():
                node.start_process([seed.address for seed in self.active if seed.is_storage and seed is not node][:4])

    def kill_nodes(self, nodes: Iterable[Node]) -> None:
        for node in nodes:
            self.stopped_nodes.add(node)
            node.kill_process()

    def set_paused(self, nodes: Iterable[Node], is_paused: bool) -> None:
        for node in nodes:
            node.process.send_signal(signal.SIGSTOP if is_paused else signal.SIGCONT)

    async def terminate_node(self, node: Node) -> bool:
        """Sends SIGTERM, and returns whether the process has exited within 12 s."""
        process = node.process
        self.stopped_nodes.add(node)
        process.send_signal(signal.SIGCONT)
        process.terminate()
        has_exited = await poll_until_async(lambda: process.poll() is not None, 12, 0.02)
        process.kill()
        process.wait()
        return has_exited

    def retire_node(self, node: Node) -> None:
        node.kill_process()
        self.active.remove(node)
        shutil.rmtree(node.data_directory)

    def erase_disk(self, node: Node) -> None:
        """Keeps the identity and the tokens."""
        self.kill_nodes([node])
        for path in node.data_directory.iterdir():
            if path.is_dir():
                shutil.rmtree(path)
            elif path.name != "identity.key" and path.suffix != ".token":
                path.unlink()

    async def run_command(self, node: Node, *arguments: str) -> tuple[int | None, str]:
        return await asyncio.to_thread(node.try_command, *arguments, timeout_s=120)

    async def is_ready(self, node: Node) -> bool:
        status, answer = await asyncio.to_thread(node.send_http, "GET", "/v1/status", timeout_s=3)
        if status == 200:
            node.peer_id = answer["peer_id"]
        return status == 200 and bool(answer["is_ready"])

    async def is_healthy(self, nodes: Sequence[Node]) -> bool:
        """Returns whether all of `nodes` are ready, and every shard has its replicas."""
        if not all(await asyncio.gather(*map(self.is_ready, nodes))):
            return False
        _, status = await asyncio.to_thread(nodes[0].send_http, "GET", "/v1/cluster", timeout_s=3)
        return [status.get(f"{kind}_shard_count") for kind in ("unavailable", "under_replicated")] == [0, 0]

    def describe_state(self) -> str:
        reasons = {node: node.get_field("not_ready_reason") for node in self.active if not node.is_ready()}
        return f"not ready: {reasons}; cluster: {str(self.cluster.get_status())[:1500]}"

    def block_links(self, sources: Sequence[Node], destinations: Sequence[Node], is_symmetric: bool = True) -> None:
        links = {(source.ip, target.ip) for source in sources for target in destinations if source is not target}
        links |= {(target, source) for source, target in links} if is_symmetric else set()
        if links:
            elements = ", ".join(f"{source} . {target}" for source, target in links)
            drop_packets(f"{UDP} ip saddr . ip daddr {{ {elements} }}")

    def isolate_nodes(self, nodes: Sequence[Node]) -> None:
        self.block_links(nodes, [node for node in self.active if node not in nodes])

    def lose_packets(self, loss_percent: int, node: Node | None = None) -> None:
        """Affects the links of `node`, or else all."""
        for condition in [f"ip saddr {node.ip}", f"ip daddr {node.ip}"] if node else [""]:
            drop_packets(f"{UDP} {condition} numgen random mod 100 < {loss_percent}")
