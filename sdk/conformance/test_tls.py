"""A node with `--tls-cert`, as seen by each client library, the command line and HTTP clients."""

import base64
import http.client
import json
import signal
import socket
import ssl
import subprocess
import time
from contextlib import closing
from types import SimpleNamespace

import pytest

from harness import DRIVER_COMMANDS, TIMEOUT, Driver, Proxy, get_result, wait_until
from harness.certificates import create_certificate


class TlsNode:
    def __init__(self, cluster, directory):
        self.directory, self.ca_file = directory, create_certificate(directory, "ca")
        self.certificate_file = create_certificate(directory, "node", self.ca_file)
        key_file = self.certificate_file.with_suffix(".key")
        self.node = cluster.add_member(arguments=["--tls-cert", self.certificate_file, "--tls-key", key_file])
        self.address = json.loads((self.node.data_directory / "addresses.json").read_text())["api"]
        self.group = f"tls-{self.node.name}"
        self.node.create_group(self.group, [self.node])

    def connect_http(self, ca_file=None):
        context = ssl.create_default_context(cafile=ca_file or self.ca_file)
        connection = http.client.HTTPSConnection(self.address, context=context, timeout=10)
        connection.connect()
        return connection

    def send_message(self, connection):
        headers = {"Authorization": f"Bearer {self.node.read_token()}"}
        connection.request("POST", f"/v1/groups/{self.group}/messages", "payload", headers)
        return json.load(connection.getresponse())["sequence"]

    def run_status(self, *arguments):
        command = [self.node.executable, "status", "--api", f"https://{self.address}", *arguments]
        return subprocess.run([*command, "--token", self.node.read_token()], capture_output=True, text=True, timeout=5)

    def replace_certificate(self, path):
        """Returns once the node presents the self-signed certificate in `path`."""
        self.certificate_file.write_bytes(path.read_bytes())
        self.certificate_file.with_suffix(".key").write_bytes(path.with_suffix(".key").read_bytes())
        wait_until(lambda: "loaded a new TLS" in self.node.log_file.read_text(), "the reload", 5)


@pytest.fixture
def tls_node(cluster, tmp_path):
    tls_node = TlsNode(cluster, tmp_path)
    yield tls_node
    tls_node.node.stop_process(signal.SIGTERM)


@pytest.fixture(params=DRIVER_COMMANDS)
def driver(request):
    driver = Driver(DRIVER_COMMANDS[request.param])
    yield driver
    driver.kill()


def start_connect(driver, tls_node, ca_file, **fields):
    fields |= {"address": f"wss://{tls_node.address}", "token": tls_node.node.read_token()}
    return driver.start_connect(**fields, **({"ca_file": str(ca_file)} if ca_file else {}))


def test_backlog_larger_than_the_socket_buffers_arrives_whole(tls_node, driver):
    assert get_result(start_connect(driver, tls_node, tls_node.ca_file, window_bytes=64 << 20)) == tls_node.node.peer_id
    payloads = [f"{index}.".encode().ljust(4096 - index % 7, b"x") for index in range(3000)]
    for offset in range(0, len(payloads), 200):
        for call in [driver.start_send(tls_node.group, payload) for payload in payloads[offset : offset + 200]]:
            get_result(call)
    driver.call("subscribe")
    driver.process.send_signal(signal.SIGSTOP)
    time.sleep(1)
    driver.process.send_signal(signal.SIGCONT)
    events = driver.call("receive", count=len(payloads) + 1)
    assert [base64.b64decode(event["payload"]) for event in events if event["type"] == "message"] == payloads
    driver.call("close")


def test_client_with_the_data_directory_needs_no_ca(tls_node, driver):
    assert get_result(driver.start_connect(data_directory=str(tls_node.node.data_directory))) == tls_node.node.peer_id
    assert get_result(driver.start_send(tls_node.group, "payload")) == 1


@pytest.mark.parametrize("defect", ["no CA", "another CA", "another name"])
def test_unverified_certificate_is_refused_at_once(tls_node, driver, defect):
    host = "DNS:other.example" if defect == "another name" else "IP:127.0.0.1"
    other_file = create_certificate(tls_node.directory, "other", host=host)
    if defect == "another name":
        tls_node.replace_certificate(other_file)
    error = start_connect(driver, tls_node, None if defect == "no CA" else other_file).result(5)["error"]
    assert "certificate" in error["message"]
    result = tls_node.run_status(*([] if defect == "no CA" else ["--ca-file", other_file]))
    assert result.returncode != 0 and "certificate" in result.stderr


def test_empty_ca_file_does_not_select_the_certificates_of_the_system(tls_node, monkeypatch):
    for name in ("SSL_CERT_FILE", "NODE_EXTRA_CA_CERTS"):
        monkeypatch.setenv(name, str(tls_node.ca_file))
    (empty_file := tls_node.directory / "empty.pem").touch()
    for language, command in DRIVER_COMMANDS.items():
        driver = Driver(command)
        answer = start_connect(driver, tls_node, empty_file).result(TIMEOUT)
        driver.kill()
        assert "empty.pem" in answer.get("error", {}).get("message", ""), (language, answer)


def test_client_reconnects_after_its_ca_file_was_absent(tls_node, driver):
    client_file = tls_node.directory / "client.pem"
    client_file.write_bytes(tls_node.ca_file.read_bytes())
    with closing(Proxy(SimpleNamespace(api_address=tls_node.address))) as proxy:
        tls_node.address = proxy.address
        get_result(start_connect(driver, tls_node, client_file))
        client_file.unlink()
        proxy.disconnect()
        wait_until(lambda: driver.call("connection_state") != "connected", "the disconnect")
        time.sleep(1)
        client_file.write_bytes(tls_node.ca_file.read_bytes())
        assert driver.start_send(tls_node.group, "payload").result(TIMEOUT).get("result") == 1


def test_new_certificate_is_loaded_and_open_connections_stay(tls_node, driver):
    new_file = create_certificate(tls_node.directory, "new")
    old_connection = tls_node.connect_http()
    assert tls_node.send_message(old_connection) == 1
    tls_node.certificate_file.write_bytes(new_file.read_bytes())
    wait_until(lambda: "does not fit the certificate" in tls_node.node.log_file.read_text(), "the warning", 5)
    assert tls_node.run_status("--ca-file", tls_node.ca_file).returncode == 0

    tls_node.replace_certificate(new_file)
    assert tls_node.send_message(old_connection) == 2
    assert tls_node.send_message(tls_node.connect_http(new_file)) == 3
    assert tls_node.run_status("--ca-file", new_file).returncode == 0
    assert get_result(start_connect(driver, tls_node, new_file)) == tls_node.node.peer_id
    with pytest.raises(ssl.SSLCertVerificationError):
        tls_node.connect_http()


@pytest.mark.parametrize(
    ("suffix", "expected_cause"), [(".pem", "END line"), (".key", "no unencrypted PEM private key")]
)
def test_truncated_certificate_and_encrypted_key_name_their_cause(cluster, tmp_path, suffix, expected_cause):
    path = create_certificate(tmp_path, "node")
    key_path = path.with_suffix(".key")
    encrypted_key = subprocess.check_output(["openssl", "pkcs8", "-topk8", "-in", key_path, "-passout", "pass:secret"])
    path.with_suffix(suffix).write_bytes(path.read_bytes()[:300] if suffix == ".pem" else encrypted_key)
    node = cluster.create_node(is_storage=False, arguments=["--tls-cert", path, "--tls-key", key_path])
    node.start_process()
    assert node.process.wait(30) != 0 and expected_cause in node.log_file.read_text()


def test_plain_text_is_refused_and_stalled_handshakes_delay_nobody(tls_node):
    with pytest.raises((OSError, http.client.HTTPException)):
        tls_node.send_message(http.client.HTTPConnection(tls_node.address, timeout=10))
    host, port = tls_node.address.split(":")
    stalled_sockets = [socket.create_connection((host, int(port)), 15) for _ in range(50)]
    for stalled_socket in stalled_sockets:
        stalled_socket.sendall(b"\x16\x03\x01")
    assert tls_node.send_message(tls_node.connect_http()) == 1
    assert [stalled_socket.recv(1) for stalled_socket in stalled_sockets] == [b""] * 50


def test_plain_text_on_a_public_address_is_logged(cluster):
    for ip, is_expected in [("0.0.0.0", True), ("127.0.0.1", False)]:
        node = cluster.create_node(is_storage=False)
        node.has_ephemeral_ports, node.api_address = False, f"{ip}:0"
        node.start_process([cluster.storage_nodes[0].address])
        wait_until(lambda node=node: "serving the API" in node.log_file.read_text(), "the start")
        node.kill_process()
        assert ("in plain text" in node.log_file.read_text()) == is_expected
