"""Limits the bandwidth of links, and delays their datagrams."""

import asyncio
import collections
import contextlib
import fcntl
import itertools
import json
import os
import socket
import struct
from collections.abc import Callable, Iterator, Mapping, Sequence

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


def delay_nodes(delays_s: Mapping[Node, float]) -> contextlib.AbstractContextManager[None]:
    """Delays the datagrams from and to each node of `delays_s` on a `Router`."""
    delays_by_ip = {socket.inet_aton(node.ip): delay_s for node, delay_s in delays_s.items()}
    selectors = [f"{direction} {node.ip}" for node in delays_s for direction in ("from", "to")]
    return delay_packets(selectors, lambda *ips: sum(delays_by_ip.get(ip, 0) for ip in ips))


def delay_sites(
    sites: Mapping[Node, str], round_trips_s: Mapping[tuple[str, str], float]
) -> contextlib.AbstractContextManager[None]:
    """Gives each pair of sites on a `Router` its round trip. `sites` has the site of each node."""
    delays_s: dict[tuple[bytes, ...], float] = {
        (socket.inet_aton(source.ip), socket.inet_aton(destination.ip)): round_trip_s / 2
        for site_pair, round_trip_s in round_trips_s.items()
        for source, destination in itertools.permutations(sites, 2)
        if {sites[source], sites[destination]} == set(site_pair)
    }
    selectors = ["from {} to {}".format(*map(socket.inet_ntoa, ips)) for ips in delays_s]
    return delay_packets(selectors, lambda *ips: delays_s.get(ips, 0))


@contextlib.contextmanager
def delay_packets(selectors: Sequence[str], get_delay_s: Callable[[bytes, bytes], float]) -> Iterator[None]:
    """Delays the packets that match one of the `ip rule` selectors by their addresses, and keeps their order.

    The running event loop forwards them through a TUN device, because not every kernel has `netem`.
    """
    require_private_network()
    descriptor = os.open("/dev/net/tun", os.O_RDWR | os.O_NONBLOCK)
    fcntl.ioctl(descriptor, TUNSETIFF, struct.pack("16sH", b"delay", IFF_TUN | IFF_NO_PI))
    run_shell("""ip link set delay txqueuelen 10000 up
        for path in /proc/sys/net/ipv4/conf/*/rp_filter; do echo 0 >$path; done
        ip route add default dev delay table 9; ip rule add pref 1 iif delay table main""")
    run_shell("\n".join(f"ip rule add pref 2 {selector} table 9" for selector in selectors))
    loop, last_due_times, is_open = asyncio.get_running_loop(), collections.defaultdict[bytes, float](float), True

    def write_packet(packet: bytes) -> None:
        if is_open:
            os.write(descriptor, packet)

    def read_packets() -> None:
        with contextlib.suppress(BlockingIOError):
            for _ in range(200):
                packet = os.read(descriptor, 65536)
                source, destination = packet[12:16], packet[16:20]
                due_time = loop.time() + get_delay_s(source, destination)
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
