"""Validates what other tools read, and runs the pods of the Kubernetes manifest as local processes."""

import json
import os
import random
import re
import secrets
import shutil
import signal
import subprocess
import time
from contextlib import ExitStack

import kubernetes_validate
import openapi_spec_validator
import pytest
import yaml

from harness import HTTP_CLIENT, REPOSITORY, TIMEOUT, get_executable, start_host_cluster, wait_until

RESOURCES = {item["kind"]: item for item in yaml.safe_load_all((REPOSITORY / "deploy/kubernetes.yml").read_text())}
[CONTAINER] = RESOURCES["StatefulSet"]["spec"]["template"]["spec"]["containers"]
SIDECAR_RESOURCES = list(yaml.safe_load_all((REPOSITORY / "deploy/kubernetes-sidecar.yml").read_text()))


@pytest.fixture(scope="module")
def node(tmp_path_factory):
    with start_host_cluster(tmp_path_factory.mktemp("cluster"), 1) as cluster:
        yield cluster.storage_nodes[0]


def test_openapi_description_is_valid(node):
    openapi_spec_validator.validate(node.get_json("/v1/openapi.json"))


@pytest.mark.parametrize("path", ["/v1/status", "/v1/cluster"])
def test_openapi_description_names_each_field_of_the_status(node, path):
    description = node.get_json("/v1/openapi.json")["paths"][path]["get"]["description"]
    assert [name for name in node.get_json(path) if f"`{name}`" not in description] == []


def test_metrics_pass_promtool_and_have_types(node):
    text = node.call_route("GET", "/metrics")
    subprocess.run(["promtool", "check", "metrics"], input=text, text=True, check=True)
    types = dict(re.findall(r"^# TYPE listcast_(\S+) (\S+)$", text, re.MULTILINE))
    assert set(types.values()) == {"counter", "gauge", "histogram"}
    assert {types[name] for name in ("storage_full", "stream_connections", "shard_groups")} == {"gauge"}
    assert f'listcast_build_info{{version="{node.get_json("/v1/status")["version"]}"}} 1\n' in text


def test_status_says_whether_a_subscriber_is_attached(node):
    command = [node.cluster.executable, "listen", "--data-dir", node.data_directory]
    with subprocess.Popen(command) as process, ExitStack() as exit_stack:
        exit_stack.callback(process.kill)
        wait_until(lambda: node.get_json("/v1/status")["has_subscriber"], "the subscription to start")
    wait_until(lambda: not node.get_json("/v1/status")["has_subscriber"], "the subscription to end")


@pytest.mark.parametrize("resource", [*RESOURCES.values(), *SIDECAR_RESOURCES], ids=lambda resource: resource["kind"])
def test_manifest_matches_the_kubernetes_schema(resource):
    kubernetes_validate.validate(resource, "1.35", strict=True)


class Pod:
    """The manifest's command and variables, with a loopback address in place of the pod's address and DNS name."""

    def __init__(self, directory, ips, index):
        self.ip = ips[index]
        self.volume = directory / f"data-{index}"
        fields = {"spec.nodeName": f"machine-{index}", "status.podIP": self.ip, "metadata.name": f"listcast-{index}"}
        self.variables = {
            "PATH": f"{get_executable('listcast').parent}:{os.defpath}",
            "LISTCAST_DATA_DIR": self.volume,
            "LISTCAST_SECRET_FILE": directory / "secret",
        }
        for variable in CONTAINER["env"]:
            field_path = variable.get("valueFrom", {}).get("fieldRef", {}).get("fieldPath")
            value = variable.get("value") or fields.get(field_path, "")
            self.variables[variable["name"]] = re.sub(
                r"listcast-(\d)\.listcast", lambda match: ips[int(match[1])], value
            )

    def start(self, exit_stack, **variables):
        process = subprocess.Popen(CONTAINER["command"] + CONTAINER["args"], env=self.variables | variables)
        exit_stack.callback(exit_stack.enter_context(process).kill)
        return process

    def check_probe(self, name):
        try:
            with HTTP_CLIENT.open(f"http://{self.ip}:7400{CONTAINER[name]['httpGet']['path']}", timeout=TIMEOUT):
                return True
        except OSError:
            return False

    def run_command(self, *arguments):
        return subprocess.check_output(["listcast", *arguments, f"--timeout={TIMEOUT}s"], env=self.variables, text=True)


@pytest.mark.parametrize(("ip", "expected_address"), [("10.0.0.1", "10.0.0.1:7400"), ("fd00::1", "[fd00::1]:7400")])
def test_pod_listens_on_its_address_of_either_family(tmp_path, ip, expected_address):
    (tmp_path / "listcast").symlink_to(shutil.which("echo"))
    variables = {"PATH": f"{tmp_path}:{os.defpath}", "POD_IP": ip, "POD_NAME": "listcast-1"}
    arguments = subprocess.check_output(CONTAINER["command"] + CONTAINER["args"], env=variables, text=True)
    assert f"--listen {expected_address} --api {expected_address} " in arguments


@pytest.mark.parametrize("later_founder", ["", "listcast-0"])
def test_pods_start_from_nothing_and_again_after_all_have_stopped(tmp_path, later_founder):
    (tmp_path / "secret").write_text(secrets.token_hex(32))
    # The port is fixed, so concurrent runs need different addresses.
    subnet = f"127.{random.randint(1, 254)}.{random.randint(1, 254)}"
    ips = [f"{subnet}.{index + 1}" for index in range(RESOURCES["StatefulSet"]["spec"]["replicas"])]
    pods = [Pod(tmp_path, ips, index) for index in range(len(ips))]

    def wait_until_ready():
        wait_until(lambda: all(pod.check_probe("readinessProbe") for pod in pods), "all pods to be ready")

    with ExitStack() as exit_stack:
        for pod in reversed(pods):
            pod.start(exit_stack, FOUNDER="listcast-0")
        wait_until_ready()
        settled_pattern = r"(?s)0 under-replicated, 0 moving.*\(leader\)(.*\(voter\)){4}"
        wait_until(lambda: re.search(settled_pattern, pods[1].run_command("status")), "full replication")
        pods[1].run_command("group", "create", "room", "--member", "self")
        pods[1].run_command("send", "room", "saved")

    shutil.rmtree(pods[0].volume)
    # Each new pod gets the former address of another.
    pods = [Pod(tmp_path, ips[1:] + ips[:1], index) for index in range(len(ips))]
    with ExitStack() as exit_stack:
        pods[0].start(exit_stack, FOUNDER=later_founder)
        if later_founder:
            # Longer than the time for which `init` asks seeds that it does not wait for.
            time.sleep(3)
        else:
            wait_until(lambda: pods[0].check_probe("livenessProbe"), "the first pod to be live")
        assert not pods[0].check_probe("readinessProbe")
        for pod in pods[1:]:
            pod.start(exit_stack)
        wait_until_ready()
        assert pods[1].run_command("listen", "--count", "1").endswith(": saved\n")
        assert len({(pod.volume / "cluster.id").read_text() for pod in pods}) == 1


def test_drained_pod_takes_no_replicas_after_kubernetes_has_restarted_it(tmp_path):
    (tmp_path / "secret").write_text(secrets.token_hex(32))
    subnet = f"127.{random.randint(1, 254)}.{random.randint(1, 254)}"
    ips = [f"{subnet}.{index + 1}" for index in range(6)]
    first_pod, *_, last_pod = pods = [Pod(tmp_path, ips, index) for index in range(len(ips))]

    def wait_until_settled(host_count):
        def is_settled():
            status = json.loads(first_pod.run_command("status", "--json"))["cluster"]
            names = ("live_storage_host_count", "under_replicated_shard_count", "moving_shard_count")
            return [status[name] for name in names] == [host_count, 0, 0]

        wait_until(lambda: all(pod.check_probe("readinessProbe") for pod in pods), "all pods to be ready")
        wait_until(is_settled, f"full replication on {host_count} hosts")

    with ExitStack() as exit_stack:
        *_, process = [pod.start(exit_stack, FOUNDER="listcast-0") for pod in pods]
        wait_until_settled(6)
        peer_id = json.loads(last_pod.run_command("status", "--json"))["peer_id"]
        last_pod.volume.with_suffix(".no-storage").touch()
        last_pod.run_command("peer", "drain")
        process.wait(TIMEOUT)
        process = last_pod.start(exit_stack)
        wait_until_settled(5)
        process.terminate()
        process.wait(TIMEOUT)
        pods.pop()
        first_pod.run_command("peer", "decommission", peer_id)
        wait_until_settled(5)


def test_presence_of_a_pod_with_a_sidecar_returns_after_an_expiry_and_ends_after_a_kill(node, tmp_path):
    pod_spec = SIDECAR_RESOURCES[0]["spec"]["template"]["spec"]
    [sidecar], [application] = pod_spec["initContainers"], pod_spec["containers"]
    variables = {variable["name"]: variable["value"] for variable in sidecar["env"] if "value" in variable}
    assert variables["LISTCAST_LEASE"] == "30s"
    variables |= {
        "PATH": f"{get_executable('listcast').parent}:{os.defpath}",
        "POD_IP": f"127.{random.randint(1, 254)}.{random.randint(1, 254)}.1",
        "POD_NAME": "gateway-1",
        "LISTCAST_DATA_DIR": tmp_path / "data",
        "LISTCAST_SECRET_FILE": node.secret_file,
        "LISTCAST_SEED": node.address,
        "LISTCAST_LEASE": "2s",
        "LISTCAST_TIMEOUT": f"{TIMEOUT}s",
    }
    node.run_command("group", "create", "presence", "--compact", "--open")

    def list_keys():
        return [entry["key"] for entry in node.get_json("/v1/groups/presence/state")["entries"]]

    with ExitStack() as exit_stack:
        processes = [subprocess.Popen(each["command"] + each["args"], env=variables) for each in (sidecar, application)]
        for process in processes:
            exit_stack.callback(exit_stack.enter_context(process).kill)
        wait_until(lambda: list_keys() == ["gateway-1"], "the pod's key")
        processes[0].send_signal(signal.SIGSTOP)
        wait_until(lambda: list_keys() == [], "the expiry of the lease")
        processes[0].send_signal(signal.SIGCONT)

        def has_returned():
            # Kubernetes restarts a container that has ended.
            for index, process in enumerate(processes):
                if process.poll() is not None:
                    processes[index] = exit_stack.enter_context(subprocess.Popen(process.args, env=variables))
                    exit_stack.callback(processes[index].kill)
            return list_keys() == ["gateway-1"]

        wait_until(has_returned, "the return of the pod's key")
    wait_until(lambda: list_keys() == [], "the removal of the pod's key")
