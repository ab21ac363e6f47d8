"""Every valid HTTP request gets its response: in a burst, after a half-close, and on a proxy's pooled connection."""

import collections
import contextlib
import http.client
import json
import os
import resource
import select
import socket
import time
from collections.abc import Callable

import pytest

from harness import TIMEOUT, Cluster, Node, Stream, drop_packets, heal_network, require, wait_until


@pytest.fixture
def node(start_cluster: Callable[..., Cluster]) -> Node:
    [node] = start_cluster(3, 1).member_nodes
    node.create_group("room", [node])
    return node


def format_request(node: Node, route: str = "POST /v1/groups/room/messages", body: str = "text") -> bytes:
    headers = f"Host: node\r\nAuthorization: Bearer {node.read_token()}\r\nContent-Length: {len(body)}"
    return f"{route} HTTP/1.1\r\n{headers}\r\n\r\n{body}".encode()


def read_response(connection: socket.socket) -> tuple[int, bytes]:
    with http.client.HTTPResponse(connection) as response:
        response.begin()
        return response.status, response.read()


def connect_unix_socket(node: Node) -> socket.socket:
    connection = socket.socket(socket.AF_UNIX)
    connection.settimeout(TIMEOUT)
    connection.connect("\0" + json.loads((node.data_directory / "addresses.json").read_text())["api_socket"])
    return connection


def get_last_sequence(node: Node) -> int:
    return int(node.get_json("/v1/groups/room")["last_sequence"])


def test_each_request_of_a_burst_gets_a_response(node: Node) -> None:
    """Like a single-threaded client, it opens all connections before it writes to the first."""
    _, max_descriptor_count = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (max_descriptor_count, max_descriptor_count))
    request = format_request(node)
    with contextlib.ExitStack() as exit_stack:
        connections = [exit_stack.enter_context(node.connect_socket(TIMEOUT)) for _ in range(3000)]
        time.sleep(1)
        for connection in connections:
            connection.sendall(request)
        statuses = collections.Counter(read_response(connection)[0] for connection in connections)
    assert statuses.keys() <= {200, 429}
    assert get_last_sequence(node) == statuses[200] > 0


@pytest.mark.parametrize("transport", ["tcp", "idle_tcp", "unix"])
def test_request_before_a_half_close_takes_effect_and_is_answered(node: Node, transport: str) -> None:
    for sequence in range(1, 21):
        with connect_unix_socket(node) if transport == "unix" else node.connect_socket(TIMEOUT) as connection:
            if transport == "idle_tcp":
                connection.sendall(format_request(node, "GET /v1/status", ""))
                read_response(connection)
                time.sleep(0.15)
            connection.sendall(format_request(node))
            connection.shutdown(socket.SHUT_WR)
            assert read_response(connection) == (200, b'{"sequence":%d}' % sequence)


def test_pipelined_requests_before_a_half_close_are_answered(node: Node) -> None:
    with node.connect_socket(TIMEOUT) as connection:
        connection.sendall(format_request(node) * 5)
        connection.shutdown(socket.SHUT_WR)
        assert connection.makefile("rb").read().count(b"HTTP/1.1 200 OK\r\n") == 5
    assert get_last_sequence(node) == 5


@pytest.mark.parametrize("wait_ms", [150, 600])
def test_send_behind_a_slow_read_before_a_half_close_takes_effect(node: Node, wait_ms: int) -> None:
    """The client's machine acknowledges the first response, which must not make the half-close look late."""
    node.save_message("room")
    slow_read = format_request(node, f"GET /v1/groups/room/receipts/1?wait_ms={wait_ms}", "")
    with node.connect_socket(TIMEOUT) as connection:
        connection.sendall(slow_read + format_request(node))
        connection.shutdown(socket.SHUT_WR)
        assert connection.makefile("rb").read().count(b"HTTP/1.1 200 OK\r\n") == 2
    assert get_last_sequence(node) == 2


def test_wait_for_receipts_outlasts_a_half_close_but_not_a_close(node: Node) -> None:
    def count_descriptors() -> int:
        return len(os.listdir(f"/proc/{node.process.pid}/fd"))

    node.save_message("room")
    request = format_request(node, "GET /v1/groups/room/receipts/1?wait_ms=600000", "")
    with node.connect_socket(TIMEOUT) as half_closed, contextlib.closing(Stream(node)) as stream:
        half_closed.sendall(request)
        half_closed.shutdown(socket.SHUT_WR)
        with contextlib.ExitStack() as exit_stack:
            for _ in range(100):
                exit_stack.enter_context(node.connect_socket(TIMEOUT)).sendall(request)
            wait_until(lambda: count_descriptors() > 200, "the node to accept the connections")
        wait_until(lambda: count_descriptors() < 100, "the node to close the connections")
        stream.require_result("ack", group="room", sequence=1)
        status, body = read_response(half_closed)
    assert (status, json.loads(body)["acknowledged_count"]) == (200, 1)


@pytest.mark.parametrize("ending", ["close", "half_close_then_close", "close_through_proxy"])
def test_send_whose_client_has_given_up_does_not_follow_a_later_one(node: Node, ending: str) -> None:
    """A TCP proxy forwards a close as a half-close, and its socket goes on accepting bytes."""
    with contextlib.closing(Stream(node)) as stream:
        for _ in range(5):
            node.pause_process()
            with node.connect_socket(TIMEOUT) as connection:
                connection.sendall(format_request(node))
                time.sleep(0.2 if ending == "close_through_proxy" else 0)
                if ending != "close":
                    connection.shutdown(socket.SHUT_WR)
                if ending != "close_through_proxy":
                    connection.close()
                request_id = stream.start_call("send", group="room", payload="")
                node.resume_process()
                sequence = stream.wait_for_answer(request_id)["sequence"]
                time.sleep(0.2)
                assert get_last_sequence(node) == sequence


def test_send_whose_client_gives_up_after_the_probe_does_not_follow_a_later_one(node: Node) -> None:
    """The node's probes are lost, and its kernel repeats them while the node is paused."""
    for _ in range(5):
        with contextlib.closing(Stream(node)) as stream:
            with node.connect_socket(TIMEOUT) as connection:
                drop_packets(f"tcp dport {connection.getsockname()[1]} tcp flags & psh == psh")
                connection.sendall(format_request(node), socket.MSG_MORE)
                connection.shutdown(socket.SHUT_WR)
                time.sleep(0.4)
                node.pause_process()
                heal_network()
                connection.setsockopt(socket.SOL_SOCKET, socket.SO_RCVLOWAT, 3)
                if not select.select([connection], [], [], 2)[0]:
                    node.resume_process()
                connection.recv(3)
                connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_QUICKACK, 1)
            request_id = stream.start_call("send", group="room", payload="")
            node.resume_process()
            sequence = stream.wait_for_answer(request_id)["sequence"]
        time.sleep(0.2)
        assert get_last_sequence(node) == sequence


@pytest.mark.parametrize("path", ["/healthz", "/livez", "/", "/v1/status", "/missing"])
def test_connection_that_would_time_out_is_not_offered_for_reuse(node: Node, path: str) -> None:
    """The node closes a connection without a token after 10 s, which a proxy may just have reused."""
    with contextlib.closing(http.client.HTTPConnection(node.api_address)) as connection:
        connection.request("GET", path)
        assert connection.getresponse().will_close


def test_idle_connection_with_a_token_stays_open_after_a_health_check(node: Node) -> None:
    with node.connect_socket(TIMEOUT) as connection:
        connection.sendall(format_request(node))
        require(read_response(connection)[0] == 200, "the first send has failed")
        connection.sendall(b"GET /healthz HTTP/1.1\r\nHost: node\r\n\r\n")
        require(read_response(connection)[0] == 200, "the health check has failed")
        time.sleep(11)
        connection.sendall(format_request(node))
        assert read_response(connection) == (200, b'{"sequence":2}')
