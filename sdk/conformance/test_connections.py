"""How every client authenticates its node, detects a dead connection and reports a permanent failure."""

import http.server
import json
import shutil
import threading

import pytest
from websockets.utils import accept_key

from harness import Cluster, get_error, get_result, start_host_cluster, wait_until
from test_scenarios import receive_sequences, send_messages


def wait_for_state(client, expected_state):
    wait_until(lambda: client.call("connection_state") == expected_state, f"the state {expected_state}")


def start_subscriber(environment):
    client = environment.connect_member()
    client.call("subscribe")
    assert client.call("receive", count=1)[0]["type"] == "joined"
    return client


def test_token_is_never_sent(environment):
    environment.connect_member()
    assert environment.node.read_token().encode() not in environment.proxy.request_bytes


def test_other_server_on_the_port_of_a_stopped_node_is_not_trusted(environment, tmp_path):
    received_texts = []

    class Handler(http.server.BaseHTTPRequestHandler):
        """Issues a challenge and accepts any answer, but has no token."""

        protocol_version = "HTTP/1.1"

        def do_GET(self):
            self.send_response_only(101 if "authorization" in self.headers else 401)
            headers = {"listcast-challenge": "0.0", "listcast-proof": "00", "listcast-peer-id": "a" * 32}
            headers |= {"connection": "upgrade", "upgrade": "websocket"}
            headers["sec-websocket-accept"] = accept_key(self.headers["sec-websocket-key"])
            headers["sec-websocket-protocol"] = self.headers["sec-websocket-protocol"]
            for name in filter(headers.get, headers):
                self.send_header(name, headers[name])
            self.end_headers()
            self.close_connection = True
            received_texts.append(str(self.headers))

    with http.server.ThreadingHTTPServer(("127.0.0.1", 0), Handler) as server:
        threading.Thread(target=server.serve_forever, args=[0.01], daemon=True).start()
        address = f"127.0.0.1:{server.server_port}"
        (tmp_path / "addresses.json").write_text(json.dumps({"listen": address, "api": address}))
        (tmp_path / "api.token").write_text(f"\ufeff{environment.node.read_token()}\r\n", "utf-8")
        connection = environment.start_driver().start_connect(data_directory=str(tmp_path))
        wait_until(lambda: connection.done() or len(received_texts) > 2, "the client to reject the server")
        shutil.copy(environment.node.data_directory / "addresses.json", tmp_path)
        assert get_result(connection) == environment.node.peer_id
        server.shutdown()
    assert environment.node.read_token() not in "".join(received_texts)


def test_copied_data_directory_does_not_lead_to_the_original_node(environment, tmp_path):
    for name in ("addresses.json", "api.token", "identity.key"):
        shutil.copy(environment.node.data_directory / name, tmp_path)
    connection = environment.start_driver().start_connect(data_directory=str(tmp_path))
    assert get_error(connection) == ("refused", "unavailable")
    assert "cop" in connection.result()["error"]["message"]
    (tmp_path / "link").symlink_to(environment.node.data_directory)
    connection = environment.start_driver().start_connect(data_directory=str(tmp_path / "link"))
    assert get_result(connection) == environment.node.peer_id


def test_connection_state_follows_the_node(environment):
    client = environment.connect_member()
    assert client.call("connection_state") == "connected"
    environment.node.kill_process()
    wait_for_state(client, "connecting")
    environment.node.start()
    wait_for_state(client, "connected")
    client.call("close")
    assert client.call("connection_state") == "closed"


def test_replaced_token_is_a_permanent_failure(environment):
    assert_permanent_failure(environment, "api.token", "unauthorized")


def test_replaced_identity_is_a_permanent_failure(environment):
    assert_permanent_failure(environment, "identity.key", "invalid_request")


def assert_permanent_failure(environment, replaced_file_name, expected_code):
    client = start_subscriber(environment)
    next_event = client.start_call("receive", count=1)
    environment.node.kill_process()
    (environment.node.data_directory / replaced_file_name).unlink()
    environment.node.start()
    assert get_error(next_event) == ("refused", expected_code)
    assert get_error(client.start_send(environment.group, "")) == ("refused", expected_code)
    assert client.call("connection_state") == "failed"


def test_cursors_and_acks_do_not_reach_another_cluster(environment):
    client, group, node = start_subscriber(environment), environment.group, environment.node
    send_messages(client, group, 2)
    assert receive_sequences(client, 2) == [1, 2]
    client.call("ack", group=group, sequence=2)
    with start_host_cluster(node.disk / "other-cluster", 1) as new_cluster:
        new_node = new_cluster.create_node(is_storage=False)
        new_node.data_directory.mkdir()
        for name in ("identity.key", "api.token"):
            shutil.copy(node.data_directory / name, new_node.data_directory)
        new_node.start()
        new_node.run_command("group", "create", group, "--member", "self")
        new_node.run_command("send", group, "--lines", input="1\n2\n3\n")
        environment.proxy.node = new_node
        environment.proxy.disconnect()
        assert get_error(client.start_call("receive", count=1)) == ("refused", "invalid_request")
        new_client = environment.connect_client()
        new_client.call("subscribe")
        # With only its identity, the node cannot tell how long it was away.
        assert receive_sequences(new_client, 4) == [{"type": "long_absence"}, 1, 2, 3]


@pytest.mark.parametrize("has_new_joiner", [False, True])
def test_cursors_and_acks_do_not_reach_the_founders_initial_image(environment, tmp_path, has_new_joiner):
    group, proxy = environment.group, environment.proxy

    def add_second_voter(node):
        def count_voters():
            return sum(controller["is_voter"] for controller in founder.get_json("/v1/cluster")["controllers"])

        node.start()
        wait_until(lambda: count_voters() == 2, "the second voter")

    with Cluster(tmp_path, init_arguments=["--replicas=1"]) as cluster:
        founder, joiner, new_joiner = (cluster.create_node() for _ in range(3))
        shutil.copy(environment.node.data_directory / "api.token", founder.data_directory)
        founder.save_image()
        founder.start()
        environment.node = proxy.node = founder
        client = start_subscriber(environment)
        # The second voter and a restart do not make it another cluster.
        add_second_voter(joiner)
        founder.kill_process()
        founder.start()
        send_messages(client, group, 2)
        assert receive_sequences(client, 2) == [1, 2]

        # The client reconnects only after the image has saved messages of its own.
        proxy.is_accepting = False
        joiner.kill_process()
        founder.kill_process()
        client.call("ack", group=group, sequence=2)
        founder.restore_image()
        founder.start()
        if has_new_joiner:
            add_second_voter(new_joiner)
        founder.run_command("group", "create", group, "--member", "self")
        founder.run_command("send", group, "--lines", input="1\n2\n3\n")
        proxy.is_accepting = True
        assert get_error(client.start_call("receive", count=1)) == ("refused", "invalid_request")
        new_client = environment.connect_client()
        new_client.call("subscribe")
        # A start from the image skips, so the sequences of the lost history name no new message.
        last_sequence = founder.get_json(f"/v1/groups/{group}")["last_sequence"]
        assert last_sequence - 2 > 2
        assert receive_sequences(new_client, 3) == [last_sequence - 2, last_sequence - 1, last_sequence]


def test_silently_dropped_connection_is_replaced_and_an_idle_one_is_kept(environments):
    """All clients run at once, because the detection takes 25 s."""
    subscribers = [start_subscriber(environment) for environment in environments]
    for environment in environments:
        environment.proxy.drop_silently()
        environment.node.run_command("send", environment.group, "dropped")
        environment.connect_client()
        environment.proxy.request_bytes.clear()
    for environment, client in zip(environments, subscribers, strict=True):
        assert receive_sequences(client, 1) == [1]
        assert environment.proxy.request_bytes.lower().count(b"authorization:") == 1, "the idle client reconnected"


@pytest.mark.parametrize("op", ["send", "show", "subscribe", "close"])
def test_silently_dropped_connection_is_replaced_before_an_operation_times_out(environments, op: str) -> None:
    """All clients run at once, with the default timeout."""
    clients = [environment.connect_member(timeout_ms=10_000) for environment in environments]
    calls = []
    for environment, client in zip(environments, clients, strict=True):
        group = environment.group
        send_messages(client, group, 1)
        environment.proxy.drop_silently()
        if op == "close":
            client.call("ack", group=group, sequence=1)
        fields = {"send": {"group": group, "payload": ""}, "show": {"group": group}}
        calls.append(client.start_call(op, **fields.get(op, {})))
    for environment, call in zip(environments, calls, strict=True):
        get_result(call)
        assert (environment.get_last_sequence(), environment.get_cursor()) == (1 + (op == "send"), int(op == "close"))


def test_silently_dropped_connection_is_replaced_within_the_shortest_timeout(environments) -> None:
    clients = [environment.connect_member() for environment in environments]
    sends = []
    for environment, client in zip(environments, clients, strict=True):
        environment.proxy.drop_silently()
        client.start_send(environment.group, "")
        sends.append(client.start_send(environment.group, "", timeout_ms=6000))
    assert [get_result(send) for send in sends] == [2] * len(sends)


def test_connection_is_kept_while_a_call_waits_for_a_live_node(environments) -> None:
    clients = [environment.connect_member(timeout_ms=6000) for environment in environments]
    waits = []
    for environment, client in zip(environments, clients, strict=True):
        send_messages(client, environment.group, 1)
        environment.proxy.request_bytes.clear()
        waits.append(client.start_call("receipts", group=environment.group, sequence=1, wait_ms=5000))
    for environment, wait in zip(environments, waits, strict=True):
        get_result(wait)
        assert b"authorization:" not in environment.proxy.request_bytes.lower(), "the client reconnected"
