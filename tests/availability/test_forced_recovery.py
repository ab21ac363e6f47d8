"""A restore and a forced recovery bring the cluster back."""

import itertools
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness import drop_packets, get_messages, heal_network, require, wait_until

GROUPS = [f"room-{index}" for index in range(40)]


def run_churn(members, stop_event):
    for member in itertools.cycle(members):
        member.stop_process()
        stop_event.wait(1)
        member.start_process()
        if stop_event.wait(1):
            return


def send_probe(sender, group):
    """Returns the HTTP status of a send to `group`."""
    status = sender.send_message(group, "probe", timeout_ms=300)[0]
    # The lost hosts are a write quorum, so the recovery may undo the creation of a group.
    if status == 404:
        sender.send_http("PUT", f"/v1/groups/{group}", {"members": [sender.peer_id]})
        status = sender.send_message(group, "probe", timeout_ms=300)[0]
    return status


def count_failed_sends(sender):
    return sum(send_probe(sender, group) != 200 for group in GROUPS)


def test_forced_recovery_succeeds_under_churn(start_cluster):
    """Four of six storage hosts are lost. One `--no-storage` node per second starts or stops, as under autoscaling."""
    cluster = start_cluster(6, 4)
    sender, stop_event = cluster.storage_nodes[0], threading.Event()
    for group in GROUPS:
        sender.create_group(group, [sender])
    sender.save_messages(GROUPS, 5)
    cluster.kill_nodes(cluster.storage_nodes[2:])
    time.sleep(6)
    require(count_failed_sends(sender) > 0, "no shard needs a recovery")
    sender.create_successor_secret()
    with ThreadPoolExecutor() as executor:
        executor.submit(run_churn, cluster.member_nodes, stop_event)
        try:
            for _ in range(3):
                exit_code, output = sender.try_command("cluster", "recover", "--accept-data-loss")
                if exit_code == 0:
                    break
            assert exit_code == 0, output
            assert count_failed_sends(sender) == 0
        finally:
            stop_event.set()


@pytest.mark.parametrize("has_successor", [False, True])
def test_restored_nodes_run_although_retention_has_changed_since_backup(start_cluster, has_successor):
    """No other peer runs, and the restore drops the file times."""
    cluster = start_cluster(3)
    configuration_file = cluster.directory / "listcast.toml"
    configuration_file.write_text('retention = "24h"\n')
    for node in cluster.nodes:
        node.arguments = ["--config", configuration_file]
    cluster.back_up_nodes(cluster.nodes)
    cluster.nodes[0].run_command("cluster", "settings", "--retention", "72h")
    configuration_file.write_text('retention = "72h"\n')
    cluster.restart_nodes(cluster.nodes)
    cluster.wait_until_settled()
    cluster.stop_nodes(cluster.nodes)
    if has_successor:
        cluster.nodes[0].create_successor_secret()
    for node in cluster.nodes:
        node.restore_image()
        (node.data_directory / "settings.json").touch()
        node.start_process()
    if has_successor:
        cluster.nodes[0].run_command("cluster", "recover", "--accept-data-loss")
    time.sleep(8)
    assert [node.process.poll() for node in cluster.nodes] == [None] * 3


def list_replicas(cluster):
    return [node for node in cluster.storage_nodes if node.is_running() and node.get_metric("shard_groups") > 0]


def replace_backup(cluster):
    """Kills a replica that is no primary, and returns it once it has a substitute."""
    node = next(node for node in list_replicas(cluster) if not node.get_field("primary_shards"))
    node.kill_process()
    wait_until(lambda: len(list_replicas(cluster)) == 2 and cluster.is_settled(), "the substitute", 90)
    time.sleep(3)
    return node


def test_forced_recovery_waits_for_newest_replica_that_is_cut_off_meanwhile(start_cluster):
    """Both replicas are lost, and two earlier ones return. The newer one is cut off for 12 s during the command."""
    cluster = start_cluster(9, 1, init_arguments=["--shards=1", "--replicas=2", "--write-quorum=2"])
    (member,) = cluster.member_nodes
    member.create_group("room", [member])
    saved = member.save_messages(["room"], 10, label="first")
    older_node = replace_backup(cluster)
    saved |= member.save_messages(["room"], 10, label="second")
    newer_node = replace_backup(cluster)
    cluster.kill_nodes(list_replicas(cluster))
    older_node.start()

    def is_recoverable():
        return any(shard.get("recoverable_epoch") for shard in cluster.get_status().get("unavailable_shards", []))

    wait_until(is_recoverable, "the report of the older replica")
    newer_node.start()
    command = cluster.start_process(member.build_command("cluster", "recover", "--accept-data-loss"))
    time.sleep(2)
    drop_packets(f"meta l4proto udp ip saddr {newer_node.ip}")
    time.sleep(12)
    heal_network()
    assert command.wait(90) == 0
    assert get_messages(member.receive_through(saved, 15)) == saved
