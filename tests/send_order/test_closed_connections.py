"""A send of a connection that its client has closed never follows a later send of the same peer."""

import base64
import http.client
import socket
import time

import pytest

from harness import Stream, drop_packets, encode_payload, heal_network


def open_used_http_connection(node):
    connection = http.client.HTTPConnection(node.api_address)
    connection.request("GET", "/v1/status", headers={"Authorization": f"Bearer {node.read_token()}"})
    connection.getresponse().read()
    return connection


def read_payloads(node, group):
    return [payload.strip() for payload in node.read_retained_messages([group]).values()]


def test_retransmitted_send_does_not_follow_later_send(start_cluster):
    """TCP packets are dropped for 2 s, in which the clients write "first", time out and close."""
    node = start_cluster(3).nodes[0]
    cases = [(f"{protocol}-{size}", protocol, size) for protocol in ("http", "websocket") for size in (10, 1000)]
    connections = {}
    for group, protocol, _ in cases:
        node.create_group(group, [node])
        connections[group] = open_used_http_connection(node) if protocol == "http" else Stream(node)
    time.sleep(0.3)
    drop_packets("meta l4proto tcp")
    for group, protocol, size in cases:
        payload, headers = b"first".ljust(size), {"Authorization": f"Bearer {node.read_token()}"}
        if protocol == "http":
            connections[group].request("POST", f"/v1/groups/{group}/messages", payload, headers)
        else:
            connections[group].start_call("send", group=group, payload=encode_payload(payload))
    time.sleep(1)
    for connection in connections.values():
        connection.close()
    time.sleep(1)
    heal_network()
    for group in connections:
        node.save_message(group, "second")
    time.sleep(4)
    assert {group: read_payloads(node, group)[-1] for group in connections} == dict.fromkeys(connections, b"second")


def test_retransmitted_send_behind_pipelined_get_does_not_follow_later_send(start_cluster):
    """TCP packets are dropped for 2 s. Resets are dropped throughout, because on loopback they take no round trip."""
    node = start_cluster(3).nodes[0]
    node.create_group("room", [node])
    drop_packets("tcp flags & rst == rst", table="resets")
    connection = open_used_http_connection(node)
    time.sleep(0.3)
    drop_packets("meta l4proto tcp")
    head = f"HTTP/1.1\r\nHost: node\r\nAuthorization: Bearer {node.read_token()}\r\n"
    connection.send(f"GET /livez {head}\r\nPOST /v1/groups/room/messages {head}Content-Length: 5\r\n\r\nfirst".encode())
    time.sleep(1)
    connection.close()
    time.sleep(1.2)
    heal_network()
    node.save_message("room", "second")
    time.sleep(5)
    assert read_payloads(node, "room")[-1] == b"second"


def overwrite_key_after_closed_pipeline(node, group, is_paused):
    """Returns the key's final value."""
    producer, successor = Stream(node), Stream(node)
    producer.require_result("create", group=group, compact=True)
    successor.require_result("heartbeat")
    old_send = {"op": "send", "id": 1, "group": group, "key": "score", "payload": encode_payload("old")}
    if is_paused:
        node.pause_process()
        time.sleep(0.05)
    producer.send_requests(*[old_send] * 3000)
    producer.close()
    time.sleep(0.1 if is_paused else 0)
    send_id = successor.start_call("send", group=group, key="score", payload=encode_payload("new"))
    if is_paused:
        time.sleep(0.1)
        node.resume_process()
    assert successor.wait_for_answer(send_id, 10)["type"] == "result"
    time.sleep(0.5)
    return base64.b64decode(successor.require_result("state", group=group)["entries"][0]["payload"])


def test_pipeline_of_closed_connection_does_not_follow_later_send(start_cluster):
    """In half of the rounds, the node is paused for 0.2 s."""
    (node,) = start_cluster(3, 1).member_nodes
    values = [overwrite_key_after_closed_pipeline(node, f"room-{index}", index >= 5) for index in range(10)]
    assert values == [b"new"] * 10


@pytest.mark.parametrize(
    ("query", "expected_payloads"),
    [("", [b"second", b"first"]), ("?expected_sequence=1", [b"second"])],
    ids=["plain", "expected_sequence"],
)
def test_send_that_proxy_delays_follows_later_send_unless_it_is_conditional(start_cluster, query, expected_payloads):
    """A limit of docs/guarantees.md. The proxy forwards the request after its client has timed out and closed."""
    node = start_cluster(3).nodes[0]
    node.create_group("room", [node], open=True)
    headers = f"Host: {node.api_address}\r\nAuthorization: Bearer {node.read_token()}\r\nContent-Length: 5"
    with socket.create_server(("127.0.0.1", 0)) as proxy:
        with socket.create_connection(proxy.getsockname()) as client:
            client.sendall(f"POST /v1/groups/room/messages{query} HTTP/1.1\r\n{headers}\r\n\r\nfirst".encode())
        node.save_message("room", "second")
        with proxy.accept()[0] as downstream, node.connect_socket(20) as upstream:
            upstream.sendall(downstream.recv(65536))
            print(upstream.makefile().readline())
    assert read_payloads(node, "room") == expected_payloads
