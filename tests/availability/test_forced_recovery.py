"""A restore and a forced recovery bring the cluster back."""

import itertools
import shutil
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness import drop_packets, get_messages, heal_network, partition_nodes, poll_until, require, wait_until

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


def wait_until_recoverable(cluster):
    def is_recoverable():
        return any(shard.get("recoverable_epoch") for shard in cluster.get_status().get("unavailable_shards", []))

    wait_until(is_recoverable, "a blocked shard")


def lose_current_replicas(cluster):
    """Starts the older of two replaced replicas. Returns the saved messages and the newer one, which is stopped."""
    (member,) = cluster.member_nodes
    member.create_group("room", [member])
    saved = member.save_messages(["room"], 10, label="first")
    older_node = replace_backup(cluster)
    saved |= member.save_messages(["room"], 10, label="second")
    newer_node = replace_backup(cluster)
    cluster.kill_nodes(list_replicas(cluster))
    older_node.start()
    wait_until_recoverable(cluster)
    return saved, newer_node


def test_forced_recovery_waits_for_newest_replica_that_is_cut_off_meanwhile(start_cluster):
    """Both replicas are lost, and two earlier ones return. The newer one is cut off for 12 s during the command."""
    cluster = start_cluster(9, 1, init_arguments=["--shards=1", "--replicas=2", "--write-quorum=2"])
    (member,), (saved, newer_node) = cluster.member_nodes, lose_current_replicas(cluster)
    newer_node.start()
    command = cluster.start_process(member.build_command("cluster", "recover", "--accept-data-loss"))
    time.sleep(2)
    drop_packets(f"meta l4proto udp ip saddr {newer_node.ip}")
    time.sleep(12)
    heal_network()
    assert command.wait(90) == 0
    assert get_messages(member.receive_through(saved, 15)) == saved


def test_forced_recovery_waits_for_awaited_replica_that_starts_and_is_cut_off_meanwhile(start_cluster):
    cluster = start_cluster(9, 1, init_arguments=["--shards=1", "--replicas=2", "--write-quorum=2"])
    (member,), (saved, newer_node) = cluster.member_nodes, lose_current_replicas(cluster)
    newer_node.start()
    time.sleep(2)
    newer_node.kill_process()
    wait_until(lambda: newer_node.peer_id in str(cluster.get_status()["unavailable_shards"]), "the awaited replica")
    wait_until_recoverable(cluster)
    command = cluster.start_process(member.build_command("cluster", "recover", "--accept-data-loss"))
    time.sleep(1)
    newer_node.start()
    time.sleep(2)
    drop_packets(f"meta l4proto udp ip saddr {newer_node.ip}")
    time.sleep(14)
    heal_network()
    assert command.wait(90) == 0
    assert get_messages(member.receive_through(saved, 15)) == saved


def test_forced_recovery_waits_for_awaited_replica_that_reconnects_and_is_cut_off_again(start_cluster):
    """Unlike a restarted replica, it keeps its incarnation."""
    cluster = start_cluster(9, 1, init_arguments=["--shards=1", "--replicas=2", "--write-quorum=2"])
    (member,), (saved, newer_node) = cluster.member_nodes, lose_current_replicas(cluster)
    newer_node.start()
    time.sleep(2)
    drop_packets(f"meta l4proto udp ip saddr {newer_node.ip}")
    wait_until(lambda: newer_node.peer_id in str(member.get_field("unavailable_shards", "/v1/cluster")), "the outage")
    wait_until_recoverable(cluster)
    live_count = member.get_field("live_peer_count")
    command = cluster.start_process(member.build_command("cluster", "recover", "--accept-data-loss"))
    time.sleep(1)
    heal_network()
    wait_until(lambda: member.get_field("live_peer_count") > live_count, "the return of the replica")
    time.sleep(2)
    drop_packets(f"meta l4proto udp ip saddr {newer_node.ip}")
    time.sleep(14)
    heal_network()
    assert command.wait(90) == 0
    assert get_messages(member.receive_through(saved, 15)) == saved


def create_located_group(cluster, group):
    """Creates `group`, and returns its primary and its two backups."""
    metrics = {node: node.get_metrics() for node in cluster.nodes}
    cluster.nodes[0].create_group(group, [], public=True, history_ms=3_600_000)
    cluster.nodes[0].save_message(group)

    def list_nodes(metric):
        return [node for node in cluster.nodes if node.get_metric(metric) > metrics[node][metric]]

    wait_until(lambda: len(list_nodes("shard_groups")) == 3 and list_nodes("shard_send_total"), "the replicas")
    (primary,) = list_nodes("shard_send_total")
    return primary, [node for node in list_nodes("shard_groups") if node is not primary]


def choose_faults(cluster):
    """Returns two nodes to lose, and a group without them with two of its replicas. Each pair starts with a primary."""
    voter_ids = {controller["peer_id"] for controller in cluster.get_status()["controllers"]}
    pairs = []
    for index in range(40):
        primary, backups = create_located_group(cluster, f"room-{index}")
        new_pairs = [[primary, backup] for backup in backups]
        for cut_nodes, lost_nodes in itertools.product(new_pairs, pairs):
            voter_count = sum(node.peer_id in voter_ids for node in (*cut_nodes, *lost_nodes))
            if not set(lost_nodes) & {primary, *backups} and 2 * voter_count < len(voter_ids):
                return lost_nodes, f"room-{index}", cut_nodes
        pairs += new_pairs
    return require(False, "no two groups have suitable replicas")


def test_forced_recovery_forces_no_shard_that_served_at_its_start(start_cluster):
    """Two hosts are lost. Two others are cut off for 20 s, from 2 s after the command's start."""
    cluster = start_cluster(9, init_arguments=["--replicas=3", "--write-quorum=2", "--shards=12"])
    lost_nodes, group, cut_nodes = choose_faults(cluster)
    other_nodes = [node for node in cluster.nodes if node not in (*lost_nodes, *cut_nodes)]
    node = other_nodes[0]
    cluster.kill_nodes(lost_nodes)

    def list_outages():
        return node.get_field("unavailable_shards", "/v1/cluster") or []

    wait_until(lambda: any(outage.get("recoverable_epoch") for outage in list_outages()), "a blocked shard", 20)
    time.sleep(5)
    first_sequence = node.save_message(group)
    command = cluster.start_process(node.build_command("cluster", "recover", "--accept-data-loss"))
    time.sleep(2)
    partition_nodes(cut_nodes, other_nodes)
    status, answer = cut_nodes[0].send_message(group, "cut off", timeout_ms=2000)
    time.sleep(20)
    heal_network()
    exit_code = command.wait(90)
    wait_until(lambda: all(other.is_ready() for other in cut_nodes), "the return of the cut-off nodes")
    cluster.wait_until_settled()

    payloads = list(node.read_retained_messages([group]).values())
    assert status != 200 or b"cut off" in payloads, f"{answer} is lost, and the command exited with {exit_code}"
    assert node.save_message(group) <= first_sequence + 2, f"{group} was forced, with the exit code {exit_code}"


def choose_disjoint_replicas(cluster):
    """Returns two replicas of one group, and another group with three other replicas, primaries first."""
    replicas = {}
    for index in range(40):
        primary, backups = create_located_group(cluster, f"room-{index}")
        replicas[f"room-{index}"] = [primary, *backups]
        for (_, first), (group, second) in itertools.permutations(replicas.items(), 2):
            if not set(first[:2]) & set(second):
                return first[:2], group, second
    return require(False, "no two groups have suitable replicas")


def wait_for_blocked_shard_and_voters(cluster, voter_count):
    def is_expected_status():
        status = cluster.get_status()
        is_blocked = any(outage.get("recoverable_epoch") for outage in status.get("unavailable_shards", []))
        return is_blocked and sum(item["is_voter"] for item in status.get("controllers", [])) == voter_count

    wait_until(is_expected_status, f"a blocked shard and {voter_count} voters")


def test_forced_recovery_forces_no_shard_that_served_before_a_restart_of_the_controllers(start_cluster):
    """Two hosts are lost. All others crash during the command, and two replicas of one shard return after 25 s."""
    cluster = start_cluster(9, init_arguments=["--replicas=3", "--write-quorum=2", "--shards=12"])
    lost_nodes, group, (*late_nodes, third_node) = choose_disjoint_replicas(cluster)
    member = cluster.add_member()
    cluster.kill_nodes(lost_nodes)
    wait_for_blocked_shard_and_voters(cluster, 7)
    time.sleep(3)
    command = cluster.start_process(member.build_command("cluster", "recover", "--accept-data-loss"))
    time.sleep(2)
    third_node.kill_process()
    late_nodes[0].save_message(group, "saved during the command")
    other_nodes = [node for node in cluster.storage_nodes if node.is_running() and node not in late_nodes]
    cluster.kill_nodes([*late_nodes, *other_nodes])
    for node in (third_node, *other_nodes):
        node.start_process()
    poll_until(lambda: command.poll() is not None, 25)
    cluster.start_nodes(late_nodes)
    exit_code = command.wait(90)
    wait_until(lambda: member.send_http("GET", f"/v1/groups/{group}")[0] == 200, "the group's shard")
    payloads = list(member.read_retained_messages([group]).values())
    assert b"saved during the command" in payloads, f"the command exited with {exit_code}"


def test_forced_recovery_asks_a_running_replica_that_reaches_no_controller(start_cluster):
    """Its seed is gone, and it remembers no address. That stands for the long backoff in a large cluster."""
    cluster = start_cluster(9, 1, init_arguments=["--shards=1", "--replicas=2", "--write-quorum=2"])
    (member,) = cluster.member_nodes
    member.create_group("room", [member])
    saved = member.save_messages(["room"], 10, label="first")
    older_node = replace_backup(cluster)
    saved |= member.save_messages(["room"], 10, label="second")
    lost_node, running_node = replicas = list_replicas(cluster)
    cluster.kill_nodes(replicas)
    older_node.start()
    wait_until_recoverable(cluster)
    for name in ("peers.txt", "directory.log", "directory.position"):
        (running_node.data_directory / name).unlink(missing_ok=True)
    shutil.rmtree(running_node.data_directory / "controller", ignore_errors=True)
    running_node.start_process([lost_node.address])
    member.run_command("cluster", "recover", "--accept-data-loss")
    assert get_messages(member.receive_through(saved, 15)) == saved
