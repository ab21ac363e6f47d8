"""Five storage nodes run behind published UDP ports, whose gateway also gives each flow its own source port.

Docker's userland proxy and a Kubernetes NodePort do that. Every node reaches every advertised address at all times. Up to
15 times, the gateway forgets its flows, and the controllers' leader is killed. Sends must resume without it.
`--control` keeps the flows.
"""

from support import *

NODE_COUNT = 6


def configure_node(node):
    node.machine = Machine(node.cluster)
    node.address, node.api_ip = "0.0.0.0:7400", node.machine.ip
    node.seeds = [f"10.7.0.254:{7500 + index}" for index in range(3)]
    node.arguments = ["--advertise", f"10.7.0.254:{7500 + node.index}"]
    if node.index == 0:
        # These settings belong to the script's own network namespace.
        run_shell(
            "echo 1 > /proc/sys/net/ipv4/ip_forward; echo 0 > /proc/sys/net/bridge/bridge-nf-call-iptables || true; "
            "nft add table ip nat; nft add chain ip nat pre '{type nat hook prerouting priority -100;}'; "
            "nft add chain ip nat post '{type nat hook postrouting priority 100;}'"
        )
        for index in range(NODE_COUNT):
            run_shell(
                f"nft add rule ip nat pre ip daddr 10.7.0.254 udp dport {7500 + index} dnat to 10.7.0.{index + 1}:7400; "
                f"nft add rule ip nat post ip saddr 10.7.0.{index + 1} ip protocol udp snat to 10.7.0.254:20000-60000 random"
            )
    # Every datagram passes the gateway.
    node.machine.run_shell(
        "echo 0 > /proc/sys/net/ipv4/conf/all/accept_redirects; "
        "echo 0 > /proc/sys/net/ipv4/conf/eth0/accept_redirects; ip route delete 10.7.0.0/24; "
        "ip route add 10.7.0.254 dev eth0; ip route add default via 10.7.0.254"
    )


def flush_connection_tracking():
    """Send netlink's IPCTNL_MSG_CT_DELETE, as `conntrack -F` does. It affects only this network namespace."""
    with socket.socket(socket.AF_NETLINK, socket.SOCK_RAW, 12) as netlink:
        netlink.send(struct.pack("=IHHIIBBH", 20, 1 << 8 | 2, 5, 1, 0, socket.AF_INET, 0, 0))
        require(struct.unpack_from("=i", netlink.recv(4096), 16)[0] == 0, "cannot flush the connection tracking table")


def main():
    expected = "all groups accept sends within 60 s of each crash"
    with Cluster(1, configure_node=configure_node) as cluster:
        for index in range(1, NODE_COUNT):
            cluster.add_node(is_storage=index < 5)
        cluster.wait_until_settled()
        sender, groups = cluster.nodes[5], [f"group-{index}" for index in range(32)]
        for group in groups:
            sender.create_group(group, [sender])

        def count_failing_groups(timeout_s):
            deadline, failing_groups = time.monotonic() + timeout_s, list(groups)
            while failing_groups and time.monotonic() < deadline:
                group = failing_groups.pop(0)
                if sender.send_message(group, b"text", timeout_ms=300)[0] != 200:
                    failing_groups.append(group)
                    time.sleep(0.02)
            return len(failing_groups)

        for _ in range(15):
            leader_id = next(entry["peer_id"] for entry in cluster.get_status()["controllers"] if entry["is_leader"])
            node = next(node for node in cluster.nodes if node.peer_id == leader_id)
            if not IS_CONTROL:
                flush_connection_tracking()
            node.stop_process(signal.SIGKILL)
            if failing_count := count_failing_groups(60):
                print_line(*[line for line in sender.run_command("status")[1].splitlines() if "no leader" in line])
                node.start_process()
                return (
                    expected,
                    (
                        f"{failing_count} of 32 groups fail 60 s after the crash of {node.name}, "
                        f"and {count_failing_groups(30)} fail 30 s after its start"
                    ),
                    True,
                )
            print_line(f"sends resume without {node.name}")
            node.start_process()
            if not wait_until(lambda: node.is_ready() and cluster.is_settled(), 60, 0.3):
                return expected, f"the shards lack replicas 60 s after the start of {node.name}", True
            time.sleep(1)
        return expected, "they do, after 15 crashes", False


run_script(main)
