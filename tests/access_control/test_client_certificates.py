"""The three client libraries accept the same certificate with the same CA file."""

import json
import subprocess

import pytest

from harness import TIMEOUT, Driver
from harness.certificates import create_certificate
from harness.driver import get_release_driver_command


def issue_ca_certificate(issuer, name, *extensions, host="IP:127.0.0.1"):
    """Returns a certificate of `issuer` that is marked as a CA, which is the default of `openssl req -x509`."""
    path = issuer.with_stem(name)
    command = ["openssl", "req", "-x509", "-newkey", "rsa:2048", "-nodes", "-days", "1", "-subj", f"/CN={name}"]
    for extension in (f"subjectAltName={host}", "keyUsage=keyCertSign,digitalSignature", *extensions):
        command += ["-addext", extension]
    command += ["-CA", issuer, "-CAkey", issuer.with_suffix(".key"), "-out", path, "-keyout", path.with_suffix(".key")]
    subprocess.run(command, check=True, capture_output=True)
    return path


def assert_same_outcome(start_cluster, certificate, ca_file, is_accepted=True):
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
    assert {error is None for error in errors.values()} == {is_accepted}, errors
    assert is_accepted or "invalid peer certificate" in errors["rust"], errors


def test_ca_file_with_only_an_intermediate(start_cluster, tmp_path):
    root = create_certificate(tmp_path, "root")
    intermediate = issue_ca_certificate(root, "intermediate")
    certificate = create_certificate(tmp_path, "node", intermediate)
    certificate.write_text(certificate.read_text() + intermediate.read_text())
    assert_same_outcome(start_cluster, certificate, intermediate)


def test_issued_certificate_that_is_marked_as_a_ca(start_cluster, tmp_path):
    root = create_certificate(tmp_path, "root")
    certificate = issue_ca_certificate(root, "node")
    assert_same_outcome(start_cluster, certificate, root)


def test_certificate_that_an_intermediate_has_marked_as_a_ca(start_cluster, tmp_path):
    root = create_certificate(tmp_path, "root")
    intermediate = issue_ca_certificate(root, "intermediate")
    certificate = issue_ca_certificate(intermediate, "node", "basicConstraints=CA:TRUE,pathlen:0")
    certificate.write_text(certificate.read_text() + intermediate.read_text())
    assert_same_outcome(start_cluster, certificate, root)


@pytest.mark.parametrize("defect", ["signature", "name", "purpose", "issuer_is_no_ca", "name_constraint"])
def test_defective_certificate_that_is_marked_as_a_ca_is_refused(start_cluster, tmp_path, defect):
    root = issuer = create_certificate(tmp_path, "root")
    if defect == "signature":
        (tmp_path / "other").mkdir()
        issuer = create_certificate(tmp_path / "other", "root")
    elif defect == "issuer_is_no_ca":
        issuer = create_certificate(tmp_path, "server", root)
    elif defect == "name_constraint":
        constraint = "nameConstraints=critical,permitted;IP:192.0.2.0/255.255.255.0"
        issuer = issue_ca_certificate(root, "intermediate", constraint, host="IP:192.0.2.1")
    extensions = ["extendedKeyUsage=clientAuth"] * (defect == "purpose")
    host = "IP:192.0.2.1" if defect == "name" else "IP:127.0.0.1"
    certificate = issue_ca_certificate(issuer, "node", *extensions, host=host)
    certificate.write_text(certificate.read_text() + issuer.read_text())
    assert_same_outcome(start_cluster, certificate, root, is_accepted=False)


def test_ca_file_with_a_byte_order_mark(start_cluster, tmp_path):
    root = create_certificate(tmp_path, "root")
    certificate = create_certificate(tmp_path, "node", root)
    root.write_text(root.read_text(), "utf-8-sig")
    assert_same_outcome(start_cluster, certificate, root)
