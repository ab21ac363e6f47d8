"""A socket without the secret receives one hello, as a mistyped or reused seed address does. After the sender has
exited, another socket repeats that datagram to each node of this test's cluster. An outsider must get no reply.

`--control` flips the last bit of the datagram.
"""

import contextlib
import socket
import time

from support import IS_CONTROL, Cluster, print_line, run_script

REPEAT_COUNT = 100


def open_socket(ip):
    udp_socket = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
    udp_socket.bind((ip, 7400))
    udp_socket.settimeout(5)
    return udp_socket


def main():
    with Cluster(3) as cluster:
        false_seed, outsider = open_socket("127.0.2.1"), open_socket("127.0.2.2")
        node = cluster.create_node(is_storage=False)
        node.start_process(["127.0.2.1:7400"])
        hello = bytearray(false_seed.recv(2048))
        node.stop_process()
        time.sleep(30)
        hello[-1] ^= IS_CONTROL
        replies = []
        outsider.settimeout(0.05)
        for target in cluster.storage_nodes * REPEAT_COUNT:
            outsider.sendto(hello, (target.ip, 7400))
            with contextlib.suppress(TimeoutError):
                replies.append(outsider.recv(2048))
        cluster_id = bytes.fromhex(cluster.nodes[0].get_json("/v1/status")["cluster_id"])
        print_line(
            f"hello of {len(hello)} bytes; reply sizes {set(map(len, replies))};",
            f"replies that contain the cluster ID: {sum(cluster_id in reply for reply in replies)};",
            f"live peers: {cluster.get_status()['live_peer_count']}",
        )
        return (
            f"no reply to {3 * REPEAT_COUNT} copies of a hello that is 30 s old",
            f"{len(replies)} replies",
            bool(replies),
        )


run_script(main)
