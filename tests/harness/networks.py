"""The networks on which a cluster can run. All but `HostLoopback` need the `namespaces` fixture."""

import contextlib
import socket
import struct
import subprocess
import threading
import urllib.request
from pathlib import Path
from typing import Protocol

from .namespaces import enter_network_namespace, require_private_network, run_shell
from .node import Node

PORT = 7400
# It ignores the proxy variables of the environment.
HTTP_CLIENT = urllib.request.build_opener(urllib.request.ProxyHandler({}))


class Network(Protocol):
    def attach_node(self, node: Node) -> None:
        """Gives `node` its addresses."""


class HostLoopback:
    """Ephemeral ports of 127.0.0.1."""

    def attach_node(self, node: Node) -> None:
        """Keeps the defaults of `Node`."""


class PrivateLoopback:
    """Each node has a loopback address of its own below `ip_prefix`, by which packet filters select its links."""

    def __init__(self, ip_prefix: str = "127.0.1", mtu: int = 65536) -> None:
        require_private_network()
        run_shell(f"ip link set lo mtu {mtu}")
        self.ip_prefix = ip_prefix

    def attach_node(self, node: Node) -> None:
        node.has_ephemeral_ports = False
        node.address = node.api_address = f"{self.ip_prefix}.{node.index + 1}:{PORT}"


class Machine:
    """The network and mount namespaces of one node. Its `eth0` is connected to the test's `port{index}`."""

    def __init__(self, node: Node) -> None:
        require_private_network()
        command = ["unshare", "--net", "--mount", "sh", "-c", "echo; exec sleep infinity"]
        holder = node.cluster.start_process(command, stdout=subprocess.PIPE)
        assert holder.stdout
        with holder.stdout:
            holder.stdout.readline()
        self.prefix = ["nsenter", "--target", str(holder.pid), "--net", "--mount"]
        self._directory, self._process_id = node.disk, holder.pid
        run_shell(f"ip link add name port{node.index} type veth peer name eth0 netns {holder.pid}")
        run_shell(f"ip link set port{node.index} up")
        self.run_shell("ip link set lo up; ip link set eth0 up")

    def run_shell(self, script: str) -> str:
        return run_shell(script, self.prefix)

    def enter_network(self) -> contextlib.AbstractContextManager[None]:
        return enter_network_namespace(Path(f"/proc/{self._process_id}/ns/net"))

    def replace_file(self, path: str, text: str) -> None:
        """Gives `path` the contents `text`, on this machine only."""
        replacement = self._directory / Path(path).name
        replacement.write_text(text)
        self.run_shell(f"mount --bind {replacement} {path}")


class Bridge:
    """One machine per node, on one bridge. Peers use 192.0.2.0/24, whose faults spare the APIs on 198.51.100.0/24."""

    def __init__(self, listen_ip: str | None = None) -> None:
        require_private_network()
        self.listen_address = listen_ip and f"{listen_ip}:{PORT}"
        run_shell("""ip link add name bridge0 address 02:00:00:00:00:01 type bridge
            ip address add 198.51.100.254/24 dev bridge0; ip link set bridge0 up""")

    def attach_node(self, node: Node) -> None:
        ip, api_ip = f"192.0.2.{node.index + 1}", f"198.51.100.{node.index + 1}"
        node.has_ephemeral_ports, node.machine = False, Machine(node)
        node.address, node.api_address = f"{ip}:{PORT}", f"{api_ip}:{PORT}"
        node.listen_address = self.listen_address
        run_shell(f"ip link set port{node.index} master bridge0")
        node.machine.run_shell(f"ip address add {ip}/24 dev eth0; ip address add {api_ip}/24 dev eth0")


class Router:
    """One machine per node. The test's namespace routes between them, so it can delay their datagrams."""

    def attach_node(self, node: Node) -> None:
        ip, port, gateway = f"10.0.1.{node.index + 1}", f"port{node.index}", "10.255.0.1"
        node.has_ephemeral_ports, node.machine = False, Machine(node)
        node.address, node.listen_address, node.api_address = f"{ip}:{PORT}", f"0.0.0.0:{PORT}", f"127.0.0.1:{PORT}"
        run_shell(f"""echo 1 >/proc/sys/net/ipv4/ip_forward
            ip address add {gateway}/32 dev {port}; ip route add {ip} dev {port}""")
        node.machine.run_shell(f"""ip link set eth0 gso_max_segs 1
            ip address add {ip} dev eth0; ip route add default via {gateway} dev eth0 onlink""")


class NameServer:
    """Answers the A queries of a `Bridge` at `ip` from `records`, which maps names to addresses, unless `is_silent`."""

    def __init__(self, ip: str, records: dict[str, str]) -> None:
        require_private_network()
        self.records, self.is_silent = records, False
        run_shell(f"ip address add {ip}/24 dev bridge0")
        self._socket = socket.socket(type=socket.SOCK_DGRAM)
        self._socket.bind((ip, 53))
        threading.Thread(target=self._serve_queries, daemon=True).start()

    def _serve_queries(self) -> None:
        while True:
            query, source = self._socket.recvfrom(512)
            labels, offset = [], 12
            while query[offset]:
                labels.append(query[offset + 1 : offset + 1 + query[offset]].decode())
                offset += 1 + query[offset]
            address, answer = self.records.get(".".join(labels)), b""
            if address and query[offset + 1 : offset + 3] == b"\0\1":
                answer = b"\xc0\x0c" + struct.pack("!HHIH", 1, 1, 5, 4) + socket.inet_aton(address)
            header = query[:2] + struct.pack("!5H", 0x8180 if address else 0x8183, 1, bool(answer), 0, 0)
            if not self.is_silent:
                self._socket.sendto(header + query[12 : offset + 5] + answer, source)
