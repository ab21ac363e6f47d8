"""`init --wait-for-seeds` creates a cluster only once its seeds have said that they have none."""

import subprocess
from collections.abc import Callable
from pathlib import Path

import pytest

from harness import TIMEOUT, Cluster, Node, wait_until

PORT = 7400
# It resolves the name `seeds` to three addresses, as a headless service does.
WITH_HOSTS = ["unshare", "--mount", "sh", "-ec", 'mount --bind "$0" /etc/hosts; exec "$@"']
SEED_IPS = ["127.0.9.1", "127.0.9.2", "127.0.9.3"]


def start_init(cluster: Cluster, directory: Path, seed: str) -> subprocess.Popen[bytes]:
    hosts_file = directory / "hosts"
    hosts_file.write_text("".join(f"{ip} seeds\n" for ip in SEED_IPS))
    command = [*WITH_HOSTS, hosts_file, cluster.executable, "init", "--wait-for-seeds", "--seed", seed]
    return cluster.start_process([*command, "--data-dir", directory / "founder", "--secret-file", cluster.secret_file])


def start_node_without_cluster(cluster: Cluster, ip: str) -> None:
    node = create_node(cluster, ip)
    node.start_process(["127.0.9.9:9"])
    wait_until(lambda: node.send_http("GET", "/livez")[0] == 200, "the start of the node")


def create_node(cluster: Cluster, ip: str) -> Node:
    node = cluster.create_node(is_storage=False)
    node.address = node.api_address = f"{ip}:{PORT}"
    node.has_ephemeral_ports = False
    return node


def assert_waiting(process: subprocess.Popen[bytes]) -> None:
    with pytest.raises(subprocess.TimeoutExpired):
        process.wait(5)


def test_init_waits_for_its_only_seed(start_cluster: Callable[..., Cluster], tmp_path: Path) -> None:
    cluster = start_cluster(3)
    process = start_init(cluster, tmp_path, f"{SEED_IPS[0]}:{PORT}")
    assert_waiting(process)
    create_node(cluster, SEED_IPS[0]).start()
    assert process.wait(TIMEOUT) == 3


@pytest.mark.parametrize(("is_in_cluster", "expected_exit_code"), [(True, 3), (False, 0)])
def test_init_waits_for_all_addresses_of_a_name_but_one(
    start_cluster: Callable[..., Cluster], tmp_path: Path, is_in_cluster: bool, expected_exit_code: int
) -> None:
    cluster = start_cluster(3)
    start_node_without_cluster(cluster, SEED_IPS[0])
    process = start_init(cluster, tmp_path, f"seeds:{PORT}")
    assert_waiting(process)
    if is_in_cluster:
        create_node(cluster, SEED_IPS[1]).start()
    else:
        start_node_without_cluster(cluster, SEED_IPS[1])
    assert process.wait(TIMEOUT) == expected_exit_code


def test_init_finds_a_seed_that_has_yet_to_swap_its_secrets(start_cluster):
    cluster = start_cluster(1, init_arguments=["--replicas=1"])
    (seed,), secret_file = cluster.nodes, cluster.directory / "swapped-secret"
    old_secret, new_secret = cluster.secret_file.read_text(), "0123456789abcdef" * 4
    cluster.secret_file.with_suffix(".accepted").write_text(new_secret)
    seed.run_command("secret", "reload")
    secret_file.write_text(new_secret)
    secret_file.with_suffix(".accepted").write_text(old_secret)
    exit_code, output = cluster.create_node().try_command("init", "--secret-file", secret_file, "--seed", seed.address)
    assert exit_code == 3, output
