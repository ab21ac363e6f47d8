"""The three client libraries accept the same certificate with the same CA file."""

import json
import subprocess

import pytest

from harness import TIMEOUT, Driver
from harness.certificates import create_certificate
from harness.driver import get_release_driver_command


def issue_ca_certificate(issuer, name):
    """Returns a certificate of `issuer` that is marked as a CA, which is the default of `openssl req -x509`."""
    path = issuer.with_stem(name)
    command = ["openssl", "req", "-x509", "-newkey", "rsa:2048", "-nodes", "-days", "1", "-subj", f"/CN={name}"]
    command += ["-addext", "subjectAltName=IP:127.0.0.1", "-addext", "keyUsage=keyCertSign,digitalSignature"]
    command += ["-CA", issuer, "-CAkey", issuer.with_suffix(".key"), "-out", path, "-keyout", path.with_suffix(".key")]
    subprocess.run(command, check=True, capture_output=True)
    return path


def assert_same_outcome(start_cluster, certificate, ca_file):
    cluster = start_cluster(init_arguments=["--replicas", "1"])
    node = cluster.create_node(arguments=["--tls-cert", certificate, "--tls-key", certificate.with_suffix(".key")])
    node.has_ephemeral_ports = True
    node.start()
    address = json.loads((node.data_directory / "addresses.json").read_text())["api"]
    errors = {}
    for language in ["python", "typescript", "rust"]:
        driver = Driver(get_release_driver_command(language), cluster.start_process)
        call = driver.start_connect(address=f"wss://{address}", token=node.read_token(), ca_file=str(ca_file))
        errors[language] = call.result(TIMEOUT).get("error", {}).get("message")
        driver.kill()
    assert len({error is None for error in errors.values()}) == 1, errors


def test_ca_file_with_only_an_intermediate(start_cluster, tmp_path):
    root = create_certificate(tmp_path, "root")
    intermediate = issue_ca_certificate(root, "intermediate")
    certificate = create_certificate(tmp_path, "node", intermediate)
    certificate.write_text(certificate.read_text() + intermediate.read_text())
    assert_same_outcome(start_cluster, certificate, intermediate)


@pytest.mark.known_issue(1713)
def test_issued_certificate_that_is_marked_as_a_ca(start_cluster, tmp_path):
    root = create_certificate(tmp_path, "root")
    certificate = issue_ca_certificate(root, "node")
    assert_same_outcome(start_cluster, certificate, root)


def test_ca_file_with_a_byte_order_mark(start_cluster, tmp_path):
    root = create_certificate(tmp_path, "root")
    certificate = create_certificate(tmp_path, "node", root)
    root.write_text(root.read_text(), "utf-8-sig")
    assert_same_outcome(start_cluster, certificate, root)
