"""Removals that an earlier release has forgotten outlast a forced recovery."""

import time

from harness import wait_until


def test_forced_shard_repeats_removals_from_before_the_upgrade(start_cluster, find_release):
    """A replica crashes before the removals, and misses the upgrade. The shard is then recovered from it."""

    def list_replicas():
        return [node for node in cluster.storage_nodes if node.is_running() and node.get_metric("shard_replicas") == 1]

    cluster = start_cluster(8, 3, init_arguments=["--replicas", "2", "--shards", "1"], executable=find_release("0.3.0"))
    admin, revoked, decommissioned = cluster.member_nodes
    admin.create_group("room", cluster.member_nodes)
    crashed_node = list_replicas()[0]
    crashed_node.kill_process()
    time.sleep(5)
    cluster.wait_until_settled()
    admin.run_command("peer", "revoke", revoked.peer_id)
    admin.run_command("peer", "decommission", decommissioned.peer_id)
    wait_until(lambda: admin.get_field("member_count", "/v1/groups/room") == 1, "the removal of both peers", 20)
    time.sleep(5)
    cluster.nodes = [node for node in cluster.nodes if node not in (revoked, decommissioned, crashed_node)]
    cluster.upgrade_nodes()
    admin.save_message("room")
    wait_until(lambda: len(list_replicas()) == 2, "the deletion of surplus copies", 60)
    cluster.kill_nodes(list_replicas())
    crashed_node.executable = cluster.executable
    crashed_node.start()
    time.sleep(13)
    admin.run_command("shard", "recover", "1", "--accept-data-loss")
    admin.save_message("room")
    assert admin.get_json("/v1/groups/room")["member_count"] == 1
