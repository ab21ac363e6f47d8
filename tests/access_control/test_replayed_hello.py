"""A limit of the threat model in docs/guarantees.md: a captured hello gets a reply, but nothing more."""

import contextlib
import socket
import time


def open_socket(ip, timeout_s):
    udp_socket = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
    udp_socket.bind((ip, 7400))
    udp_socket.settimeout(timeout_s)
    return udp_socket


def collect_replies(outsider, datagram, nodes):
    """Sends `datagram` 100 times to each of `nodes`, and returns all that arrives until 1 s of silence."""
    replies = []
    for node in nodes * 100:
        outsider.sendto(datagram, (node.ip, 7400))
        with contextlib.suppress(TimeoutError):
            replies.append(outsider.recv(2048))
    with contextlib.suppress(TimeoutError):
        outsider.settimeout(1)
        while True:
            replies.append(outsider.recv(2048))
    outsider.settimeout(0.05)
    return replies


def test_replayed_hello_is_neither_amplified_nor_admitted_and_altered_one_gets_no_reply(start_cluster):
    """A socket without the secret receives one hello, as a mistyped seed does. Another repeats it after 30 s."""
    cluster = start_cluster(3)
    with open_socket("127.0.2.1", 5) as false_seed, open_socket("127.0.2.2", 0.05) as outsider:
        node = cluster.create_node(is_storage=False)
        node.start_process(["127.0.2.1:7400"])
        hello = false_seed.recv(2048)
        node.stop_process()
        time.sleep(30)
        assert collect_replies(outsider, hello[:-1] + bytes([hello[-1] ^ 1]), cluster.storage_nodes) == []
        replies = collect_replies(outsider, hello, cluster.storage_nodes)
    assert 0 < len(replies) <= 300
    assert {len(reply) for reply in replies} == {len(hello)}
    assert cluster.get_status()["live_peer_count"] == 3
