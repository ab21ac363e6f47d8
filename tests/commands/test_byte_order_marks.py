"""A node reads a certificate chain, a key and a JWKS that start with a UTF-8 byte order mark, like its other files."""

import codecs

import pytest

from harness import poll_until
from harness.certificates import create_certificate
from harness.mqtt import MQTT_PORT, Issuer


@pytest.mark.parametrize("option", ["--tls-cert", "--tls-key", "--mqtt-jwks"])
def test_files_with_a_byte_order_mark_are_read(start_cluster, tmp_path, option):
    ca_file = create_certificate(tmp_path, "ca")
    chain_file, jwks_file = create_certificate(tmp_path, "node", ca_file), Issuer(tmp_path / "keys.json").key_file
    chain_file.write_text(chain_file.read_text() + ca_file.read_text())
    paths = {"--tls-cert": chain_file, "--tls-key": chain_file.with_suffix(".key"), "--mqtt-jwks": jwks_file}
    paths[option].write_bytes(codecs.BOM_UTF8 + paths[option].read_bytes())
    node = start_cluster(init_arguments=["--replicas", "1"]).create_node()
    node.arguments += [f"--mqtt={node.ip}:{MQTT_PORT}", *(f"{name}={path}" for name, path in paths.items())]
    node.has_ephemeral_ports = True
    node.start_process()
    poll_until(lambda: not node.is_running() or node.is_ready(), 30)
    assert node.is_ready(), node.log_file.read_text()[-300:]
