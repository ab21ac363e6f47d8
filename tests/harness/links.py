"""Limits the bandwidth of links, and delays their datagrams."""

import asyncio
import collections
import contextlib
import fcntl
import json
import os
import socket
import struct
from collections.abc import Iterator, Mapping, Sequence

from .namespaces import require_private_network, run_shell
from .node import Node
from .packet_filter import UDP, add_rule, format_ip_set

TUNSETIFF, IFF_TUN, IFF_NO_PI = 0x400454CA, 0x1, 0x1000


def format_queue(rate_kbit: int) -> str:
    """Returns the queueing discipline of a link whose queue holds 50 ms."""
    return f"tbf rate {rate_kbit}kbit burst 32k latency 50ms"


def limit_flows(rates_kbit: Mapping[str, int]) -> None:
    """Gives the datagrams of a `PrivateLoopback` one link per nft expression of `rates_kbit`. A test calls it once."""
    require_private_network()
    run_shell("tc qdisc add dev lo root handle 1: htb")
    for index, (condition, rate_kbit) in enumerate(rates_kbit.items(), 10):
        run_shell(f"""tc class add dev lo parent 1: classid 1:{index} htb rate {2 * rate_kbit}kbit quantum 1500
            tc qdisc add dev lo parent 1:{index} {format_queue(rate_kbit)}""")
        add_rule("ip", "links", "postrouting", f"{UDP} {condition} meta priority set 1:{index}")


def limit_shared_downlink(nodes: Sequence[Node], rate_kbit: int) -> None:
    """Makes the datagrams from other nodes to `nodes` share one link."""
    limit_flows({f"ip daddr {format_ip_set(nodes)} ip saddr != {format_ip_set(nodes)}": rate_kbit})


def limit_shared_uplink(nodes: Sequence[Node], rate_kbit: int) -> None:
    """Makes all datagrams from `nodes` share one link."""
    limit_flows({f"ip saddr {format_ip_set(nodes)}": rate_kbit})


def limit_downlinks(rates_kbit: Mapping[Node, int]) -> None:
    """Gives each node of `rates_kbit` a downlink of its own."""
    limit_flows({f"ip daddr {node.ip}": rate_kbit for node, rate_kbit in rates_kbit.items()})


def get_link_bytes() -> int:
    """Returns the bytes that the links of `limit_flows` have carried."""
    queues = json.loads(run_shell("tc -s -j qdisc show dev lo"))
    return sum(queue["bytes"] for queue in queues if queue["kind"] == "tbf")


def limit_routed_downlink(node: Node, rate_kbit: int) -> None:
    """Limits the link from a `Router` to `node`."""
    require_private_network()
    run_shell(f"tc qdisc add dev port{node.index} root {format_queue(rate_kbit)}")


@contextlib.contextmanager
def delay_nodes(delays_s: Mapping[Node, float]) -> Iterator[None]:
    """Delays the datagrams from and to each node of `delays_s` on a `Router`, and keeps their order.

    The running event loop forwards them through a TUN device, because not every kernel has `netem`.
    """
    require_private_network()
    descriptor = os.open("/dev/net/tun", os.O_RDWR | os.O_NONBLOCK)
    fcntl.ioctl(descriptor, TUNSETIFF, struct.pack("16sH", b"delay", IFF_TUN | IFF_NO_PI))
    run_shell("""ip link set delay txqueuelen 10000 up
        for path in /proc/sys/net/ipv4/conf/*/rp_filter; do echo 0 >$path; done
        ip route add default dev delay table 9; ip rule add pref 1 iif delay table main""")
    for node in delays_s:
        run_shell(f"ip rule add pref 2 from {node.ip} table 9; ip rule add pref 2 to {node.ip} table 9")
    delays_by_ip = {socket.inet_aton(node.ip): delay_s for node, delay_s in delays_s.items()}
    loop, last_due_times, is_open = asyncio.get_running_loop(), collections.defaultdict[bytes, float](float), True

    def write_packet(packet: bytes) -> None:
        if is_open:
            os.write(descriptor, packet)

    def read_packets() -> None:
        with contextlib.suppress(BlockingIOError):
            for _ in range(200):
                packet = os.read(descriptor, 65536)
                source, destination = packet[12:16], packet[16:20]
                due_time = loop.time() + delays_by_ip.get(source, 0) + delays_by_ip.get(destination, 0)
                due_time = max(due_time, last_due_times[source + destination] + 1e-6)
                last_due_times[source + destination] = due_time
                loop.call_at(due_time, write_packet, packet)

    loop.add_reader(descriptor, read_packets)
    try:
        yield
    finally:
        is_open = False
        loop.remove_reader(descriptor)
        os.close(descriptor)
