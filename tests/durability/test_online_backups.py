"""`listcast cluster backup` and `cluster restore`, with a directory and with an S3 server on the test's loopback."""

import collections
import contextlib
import itertools
import json
import os
import shutil
import stat
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness import HTTP_CLIENT, Stream, get_messages, poll_until, require, wait_until
from harness.mqtt import MqttClient, add_edge

GROUPS = [f"team-{index}" for index in range(8)]
SEALING_ARGUMENTS = ["--shards", "4", "--seal-size", "1MiB"]
S3_ENDPOINT, S3_KEY = "http://127.0.0.1:8333", "test-key"


def run_json_command(node, *arguments):
    """Parses only the standard output. The standard error has a log line for each repeated S3 request."""
    return json.loads(subprocess.check_output(node.build_command(*arguments, "--json"), timeout=90))


def replace_storage_nodes(cluster, source, part_count, added_count=0):
    """Destroys the storage nodes, restores `source` on new ones, and moves the members there. Returns the new nodes."""
    cluster.kill_nodes(cluster.storage_nodes)
    for node in cluster.storage_nodes:
        shutil.rmtree(node.data_directory)
        node.is_storage, node.peer_id = False, ""
    members = [node for node in cluster.member_nodes if node.peer_id]
    cluster.secret_file.unlink()
    nodes = [cluster.create_node() for _ in range(part_count + added_count)]
    for number, node in enumerate(nodes[:part_count], 1):
        node.run_command(
            "cluster", "restore", source, "--secret-file", node.secret_file, f"--part={number}/{part_count}"
        )
    cluster.start_nodes(nodes[::-1])
    cluster.restart_nodes(members)
    cluster.wait_until_settled()
    return nodes


def receive_backlog(member):
    """Returns the messages that precede the `lost` gap of each group."""

    def has_all_gaps(events):
        return {event["group"] for event in events if event["type"] == "gap"} >= set(GROUPS)

    events = member.receive_events(has_all_gaps, 90)
    assert has_all_gaps(events), collections.Counter((event["type"], event.get("group")) for event in events)
    assert {event["reason"] for event in events if event["type"] == "gap"} == {"lost"}
    assert len(get_messages(events)) == sum(event["type"] == "message" for event in events)
    return get_messages(events)


def send_until(stop, node, group, saved):
    for index in itertools.takewhile(lambda _: not stop.is_set(), itertools.count()):
        payload = f"load/{group}/{index}/".encode().ljust(2000, b".")
        for _ in range(10):
            status, answer = node.send_message(group, payload, f"key-{index}")
            if status == 200:
                break
        require(status == 200, f"a keyed send to {group} has failed 10 times: {answer}")
        saved[group, answer["sequence"]] = payload
        time.sleep(0.02)


def start_backup(node, destination):
    """Returns once the command has printed its progress."""
    command = node.build_command("cluster", "backup", destination, "--max-rate", "2MiB")
    process = node.cluster.start_process(command, stdout=subprocess.PIPE, text=True)
    assert " of 4 shards, " in process.stdout.readline()
    return process


def test_restored_cluster_has_all_that_was_acknowledged_before_a_backup_with_kills(start_cluster):
    cluster = start_cluster(4, 1, init_arguments=[*SEALING_ARGUMENTS, "--replicas", "3", "--write-quorum", "2"])
    sender, node, destination = (
        add_edge(cluster, "--mqtt-anonymous", is_storage=False),
        cluster.nodes[0],
        cluster.directory / "b",
    )
    receiver = cluster.member_nodes[0]
    node.run_command("namespace", "create", "team-", "--max-bytes", "1GiB")
    node.run_command("cluster", "settings", "--retention", "72h")
    token = node.run_command("token", "create", "--prefix", "team-", "--rights", "send")
    for group in [*GROUPS, "sensors"]:
        sender.create_group(group, [receiver] if group in GROUPS else [])
    device = MqttClient(sender, "device")
    require([device.subscribe(topic) for topic in ["sensors", "$listcast/gap"]] == [1, 1], "a subscription has failed")
    device.disconnect()
    sender.save_message("sensors", "for the device")
    saved = sender.save_messages(GROUPS, 400, 4000)
    with contextlib.closing(Stream(receiver)) as stream:
        stream.require_result("ack", group=GROUPS[0], sequence=100)
    receiver.kill_process()
    wait_until(lambda: cluster.get_status()["segments"]["segment_count"], "a sealed segment")

    stop = threading.Event()
    with ThreadPoolExecutor(len(GROUPS)) as executor:
        loads = [executor.submit(send_until, stop, sender, group, saved) for group in GROUPS]
        try:
            interrupted = start_backup(node, destination)
            interrupted.kill()
            interrupted.communicate()
            exit_code, output = node.try_command("cluster", "restore", destination, "--secret-file", "unused")
            assert exit_code == 1 and "backup 1 is incomplete" in output, output
            saved_before = dict(saved)
            backup = start_backup(node, destination)
            primary = next(other for other in cluster.storage_nodes[1:] if other.get_field("primary_shards"))
            for victim in (primary, node):
                require(backup.poll() is None, f"the backup has ended before the kill of {victim}")
                victim.kill_process()
                victim.start()
            assert "backup 2 is complete" in backup.communicate(timeout=150)[0]
            time.sleep(1)
        finally:
            stop.set()
    for load in loads:
        load.result()
    assert stat.S_IMODE(destination.stat().st_mode) == 0o700
    assert "backup 2 of" in node.run_command("cluster", "backup", destination, "--verify")

    first, *_ = replace_storage_nodes(cluster, destination, 3, 1)
    received = receive_backlog(receiver)
    expected = {key: payload for key, payload in saved_before.items() if key > (GROUPS[0], 100)}
    assert expected.items() <= received.items() < saved.items()
    assert min(received) == (GROUPS[0], 101)
    assert sender.save_message(GROUPS[1], saved_before[GROUPS[1], 401], "key-0") == 401
    status, answer = sender.send_http(
        "POST", f"/v1/groups/{GROUPS[0]}/messages", "new", {"Authorization": f"Bearer {token}"}
    )
    assert status == 200 and answer["sequence"] > max(sequence for _, sequence in saved), answer
    assert first.get_json("/v1/cluster/settings")["retention_ms"] == 72 * 3600 * 1000
    assert "team-" in first.run_command("namespace", "list")
    device = MqttClient(sender, "device")
    assert device.is_session_present
    device.assert_messages([("$listcast/gap", '{"reason":"restored"}')])
    message, notice = device.receive_message(), device.receive_message()
    assert (message.topic, message.payload) == ("sensors", b"for the device")
    assert json.loads(notice.payload).items() >= {"group": "sensors", "reason": "lost", "first_sequence": 2}.items()


@pytest.fixture
def s3_bucket(start_cluster, tmp_path, monkeypatch):
    """Returns the URL of a prefix. Every command gets the server's endpoint and key, and no other AWS variable."""
    if not shutil.which("weed"):
        pytest.skip("SeaweedFS is not on PATH; `.ci/install-programs` installs it with micromamba")
    for name in [name for name in os.environ if name.startswith("AWS_") or name.lower().endswith("_proxy")]:
        monkeypatch.delenv(name)
    variables = {"ENDPOINT": S3_ENDPOINT, "ALLOW_HTTP": "true", "ACCESS_KEY_ID": S3_KEY, "SECRET_ACCESS_KEY": S3_KEY}
    for name, value in variables.items():
        monkeypatch.setenv(f"AWS_{name}", value)
    host = start_cluster()
    options = ["-ip=127.0.0.1", f"-dir={host.directory}", "-master.peers=none", "-master.volumeSizeLimitMB=64", "-s3"]
    options += ["-s3.port.iceberg=0", f"-s3.localSocket={tmp_path}/s3", f"-filer.localSocket={tmp_path}/filer"]
    with (host.log_directory / "weed.log").open("w") as log:
        host.start_process(["weed", "server", *options], stdout=log, stderr=log, cwd=host.directory)

    def is_listening():
        try:
            return HTTP_CLIENT.open(f"{S3_ENDPOINT}/status", timeout=2).status == 200
        except OSError:
            return False

    require(poll_until(is_listening, 90), "SeaweedFS has not started")
    command = ["weed", "shell", "-master=127.0.0.1:9333"]
    subprocess.run(command, input=b"s3.bucket.create -name backups\n", check=True, capture_output=True, timeout=60)
    return "s3://backups/cluster"


def test_incremental_backups_in_s3_are_pruned_verified_and_restored(start_cluster, s3_bucket, monkeypatch):
    cluster = start_cluster(1, 1, init_arguments=[*SEALING_ARGUMENTS, "--replicas", "1"])
    node, member = cluster.nodes
    for group in GROUPS:
        member.create_group(group, [member])
    saved = member.save_messages(GROUPS, 300, 4000)
    wait_until(lambda: node.get_metric("shard_segments") and not node.get_metric("shard_sealing_shards"), "the sealing")
    first = run_json_command(node, "cluster", "backup", s3_bucket)
    saved |= member.save_messages(GROUPS, 1, label="later")
    # The first backup has both payloads, and the oldest messages are sealed.
    for group, sequence in itertools.product(GROUPS, [1, 300]):
        require(member.send_http("DELETE", f"/v1/groups/{group}/messages/{sequence}")[0] < 300, "a deletion has failed")
        saved[group, sequence] = b""
    second = run_json_command(node, "cluster", "backup", s3_bucket, "--keep", "1")
    assert first["written_bytes"] > sum(map(len, saved.values())) * 0.99 > second["written_bytes"] * 3
    assert second["deleted_ids"] == [1]
    assert run_json_command(node, "cluster", "backup", s3_bucket, "--list") == {"backups": [second["backup"]]}
    assert run_json_command(node, "cluster", "backup", s3_bucket, "--verify") == {"backup": second["backup"]}
    with monkeypatch.context() as patch:
        patch.setenv("AWS_SECRET_ACCESS_KEY", "wrong")
        exit_code, output = node.try_command("cluster", "backup", s3_bucket)
        assert exit_code == 1 and "403" in output, output
    replace_storage_nodes(cluster, s3_bucket, 1)
    assert receive_backlog(member) == saved


def test_wrong_tokens_nodes_destinations_and_secrets_are_refused(start_cluster, tmp_path):
    cluster = start_cluster(1, 1, init_arguments=["--replicas", "1"])
    (node, member), destination = cluster.nodes, tmp_path / "backups"

    def assert_refusal(node, expected_text, *arguments):
        exit_code, output = node.try_command("cluster", *arguments)
        assert exit_code in (1, 2, 3) and expected_text in output, output

    team_token = node.run_command("token", "create", "--prefix", "", "--rights", "send,read,join,admin")
    for token in (node.read_token(), node.read_token("monitor"), team_token):
        assert_refusal(node, "forbidden", "backup", destination, "--api", node.api_address, "--token", token)
    assert node.send_http("POST", "/v1/cluster/export", b"\xff", role="operator")[0] == 400
    assert_refusal(member, "through a storage node", "backup", destination)
    assert_refusal(node, "a directory or an s3:// URL", "backup", "file:///backups")
    assert_refusal(node, "holds no backup", "backup", destination, "--verify")
    node.run_command("cluster", "backup", destination)
    assert_refusal(node, "holds no backup 7", "backup", destination, "--verify", "--id", "7")

    new_node, new_secret = cluster.create_node(), tmp_path / "new-secret"
    assert_refusal(new_node, "needs a new secret", "restore", destination, "--secret-file", node.secret_file)
    assert_refusal(new_node, "No such file", "restore", destination, "--secret-file", new_secret, "--part", "2/2")
    assert_refusal(
        new_node, "NUMBER is 1 to COUNT", "restore", destination, "--secret-file", new_secret, "--part", "3/2"
    )
    assert_refusal(node, "in use by another node", "restore", destination, "--secret-file", new_secret)
    node.stop_process()
    assert_refusal(node, "belongs to a cluster", "restore", destination, "--secret-file", new_secret)
    cluster.kill_nodes(cluster.nodes)
    (other_node,) = start_cluster(1, init_arguments=["--replicas", "1"]).nodes
    assert_refusal(other_node, "choose another destination", "backup", destination)


def test_slow_backup_ends_while_a_segment_is_rewritten_again_and_again(start_cluster):
    """At `--max-rate`, the copy of a segment of 8 MiB takes 32 s, and its rewrite takes 1 s."""
    arguments = ["--replicas=1", "--shards=1", "--seal-size=128MiB", "--max-payload-bytes=32000"]
    cluster = start_cluster(1, init_arguments=arguments, is_in_memory=True)
    (node,), destination, stop = cluster.nodes, cluster.directory / "backups", threading.Event()
    node.create_group("room", [], history_ms=3_600_000)
    node.save_messages(["room"], 4200, 32_000)
    wait_until(lambda: node.get_metric("shard_segments") and not node.get_metric("shard_sealing_shards"), "the sealing")
    node.run_command("cluster", "backup", destination, "--max-rate=0")

    def delete_messages():
        for sequence in itertools.takewhile(lambda _: not stop.wait(0.5), itertools.count(1)):
            node.call_route("DELETE", f"/v1/groups/room/messages/{sequence}")

    first_copies = set(node.data_directory.glob("sealed/*"))
    with ThreadPoolExecutor(1) as executor:
        deletions = executor.submit(delete_messages)
        try:
            wait_until(lambda: first_copies - set(node.data_directory.glob("sealed/*")), "a rewrite")
            node.run_command("cluster", "backup", destination, "--max-rate=256KiB", "--unavailable-timeout=60s")
        finally:
            stop.set()
    deletions.result()
    node.run_command("cluster", "backup", destination, "--verify")
