"""Rest of 855: a route that has become longer must not make a member's fetches yield on an unlimited link.

A sender with a round trip of 1 s sends 100 bytes per second to each of 30 rooms. After the nodes have connected, the member's one-way
delay rises by a constant STEP_S, with no jitter, loss or rate limit. Its listener is absent while 5,000 messages are saved to another
group. The bug shows if it lacks any of them after 40 s. `--control` keeps both delays, and restarts the member after they begin.
"""

import asyncio
import collections
import fcntl
import os
import socket
import struct

from routed import run_shell
from support import IS_CONTROL, get_parameter, print_line, run_script, save_messages, send_steadily, wait_until

DELAY_S, STEP_S = get_parameter("DELAY_S", 0.5), get_parameter("STEP_S", 0.04)
ROOMS, ARCHIVE_COUNT = [f"room-{index}" for index in range(get_parameter("GROUP_COUNT", 30))], 5000


def delay_nodes(delays: dict) -> None:
    """Delay the datagrams from and to each node of `delays` by its value in seconds, in order per node and direction."""
    descriptor = os.open("/dev/net/tun", os.O_RDWR | os.O_NONBLOCK)
    fcntl.ioctl(descriptor, 0x400454CA, struct.pack("16sH", b"delay", 0x1001))
    run_shell(
        "ip link set delay txqueuelen 10000 up; for f in /proc/sys/net/ipv4/conf/*/rp_filter; do echo 0 >$f; done;"
        "ip route add default dev delay table 9; ip rule add pref 1 iif delay table main"
    )
    for node in delays:
        run_shell(f"ip rule add pref 2 from {node.ip} table 9; ip rule add pref 2 to {node.ip} table 9")
    nodes = {socket.inet_aton(node.ip): node for node in delays}
    loop, last_times = asyncio.get_running_loop(), collections.defaultdict(float)

    def read_packets() -> None:
        for _ in range(200):
            try:
                packet = os.read(descriptor, 65536)
            except BlockingIOError:
                return
            due_time = loop.time() + sum(delays[nodes[ip]] for ip in (packet[12:16], packet[16:20]) if ip in nodes)
            last_times[packet[12:20]] = due_time = max(due_time, last_times[packet[12:20]] + 1e-6)
            loop.call_at(due_time, os.write, descriptor, packet)

    loop.add_reader(descriptor, read_packets)


async def main(cluster) -> bool:
    admin, *_ = await cluster.start_storage(3)
    sender, member = await cluster.start_members(2)
    await admin.require_operation("create", group="archive", members=[member.peer_id])
    for group in ROOMS:
        await sender.require_operation("create", group=group, members=[member.peer_id, admin.peer_id])
    delay_nodes({sender: DELAY_S, member: STEP_S})
    if IS_CONTROL:
        await member.stop_process()
        member.start_process()
        await member.wait_ready()
    loads = []
    for group in ROOMS:
        loads.append(asyncio.ensure_future(send_steadily(sender, group, 1, 100)))
        await asyncio.sleep(1 / len(ROOMS))
    await asyncio.sleep(5)
    absence = asyncio.ensure_future(member.restart_listener(4))
    await asyncio.sleep(0.5)
    await asyncio.gather(absence, *(save_messages(admin, "archive", ARCHIVE_COUNT // 50) for _ in range(50)))

    def is_complete() -> bool:
        return len(member.messages["archive"]) == ARCHIVE_COUNT

    for _ in range(4):
        duration_s = await wait_until(is_complete, 10)
        lags = sorted(cluster.count_missing({group: [member] for group in ROOMS}).values())
        print_line(
            f"{len(member.messages['archive'])} of {ARCHIVE_COUNT} delivered; largest lags of the rooms: {lags[-4:]} s"
        )
        if duration_s is not None:
            break
    print(f"expected: {ARCHIVE_COUNT} messages within 40 s\nactual:   {len(member.messages['archive'])}")
    for load in loads:
        load.cancel()
    print_line("seconds until complete after the sender has stopped:", await wait_until(is_complete, 30))
    return duration_s is None


run_script(main)
