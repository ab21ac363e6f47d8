"""Delays, duplicates and drops the datagrams of selected nodes in a TUN device."""

import asyncio
import fcntl
import os
import random
import struct

from routed import run_shell
from support import get_parameter

DELAY_S, JITTER_S, LOSS = get_parameter("DELAY_S", 0.3), get_parameter("JITTER_S", 0.0), get_parameter("LOSS", 0.0)


def delay_links(cluster, nodes):
    descriptor = os.open("/dev/net/tun", os.O_RDWR | os.O_NONBLOCK)
    fcntl.ioctl(descriptor, 0x400454CA, struct.pack("16sH", b"delay", 0x1001))
    run_shell(
        "ip link set delay txqueuelen 10000 up; for f in /proc/sys/net/ipv4/conf/*/rp_filter; do echo 0 >$f; done;"
        "ip route add default dev delay table 9; ip rule add pref 1 iif delay table main"
    )
    for node in nodes:
        run_shell(f"ip rule add pref 2 from {node.ip} table 9; ip rule add pref 2 to {node.ip} table 9")
    loop = asyncio.get_running_loop()

    def read_packets():
        for _ in range(200):
            try:
                packet = os.read(descriptor, 65536)
            except BlockingIOError:
                return
            if random.random() >= LOSS:
                loop.call_later(DELAY_S + random.random() * JITTER_S, os.write, descriptor, packet)

    loop.add_reader(descriptor, read_packets)
