"""A controller whose disk blocks or fails does not stop the others."""

import time
from concurrent.futures import ThreadPoolExecutor

from harness import build_shim, poll_until, set_disk_fault, wait_until

GROUPS = [f"group-{index}" for index in range(24)]
BLOCKED_CONTROLLER_SYNCS = r"""
#define _GNU_SOURCE
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>

/* Blocks the syncs of the controller's storage after the first $SYNC_COUNT. */
int fdatasync(int descriptor) {
    static int sync_count;
    char path[512] = {0}, link[64], *limit = getenv("SYNC_COUNT");
    sprintf(link, "/proc/self/fd/%d", descriptor);
    readlink(link, path, 511);
    if (limit && strstr(path, "/controller/") && ++sync_count > atoi(limit)) for (;;) sleep(1);
    return syscall(SYS_fdatasync, descriptor);
}
"""


def can_send_to_all_groups(sender):
    with ThreadPoolExecutor(len(GROUPS)) as executor:
        return all(list(executor.map(lambda group: sender.send_message(group, "x", timeout_ms=1000)[0] == 200, GROUPS)))


def create_groups(cluster):
    """Returns the five storage nodes once all are voters: the leader, and then the others by descending peer ID."""

    def list_controllers():
        return cluster.get_status().get("controllers", [])

    (sender,) = cluster.member_nodes
    for group in GROUPS:
        sender.create_group(group, [sender])
    wait_until(lambda: sum(controller["is_voter"] for controller in list_controllers()) >= 5, "five voters", 30)
    cluster.wait_until_settled()
    leader_id = next(controller["peer_id"] for controller in list_controllers() if controller["is_leader"])
    return sorted(cluster.storage_nodes, key=lambda node: (node.peer_id == leader_id, node.peer_id), reverse=True)


def test_cluster_starts_although_disk_of_new_leader_blocks(start_cluster):
    """All nodes get SIGTERM, the leader last, and start again. It need not lead again, so ten clusters are tried."""
    for _ in range(10):
        with start_cluster(5, 1, environment=build_shim(BLOCKED_CONTROLLER_SYNCS), is_in_memory=True) as cluster:
            leader, *followers = create_groups(cluster)
            cluster.stop_nodes(followers)
            cluster.stop_nodes([leader])
            leader.environment["SYNC_COUNT"] = "7"
            for node in leader, *followers:
                node.start_process()
            (sender,) = cluster.member_nodes
            is_serving = poll_until(lambda: can_send_to_all_groups(sender), 30, 0.3) or can_send_to_all_groups(sender)
            assert is_serving, cluster.get_status()


def test_forced_recovery_succeeds_or_names_controller_whose_writes_fail(start_cluster):
    """Two of five hosts are lost, and the writes of a third fail."""
    cluster = start_cluster(5, 1, environment=build_shim(), is_in_memory=True)
    leader, follower, *others = create_groups(cluster)
    set_disk_fault(follower, "write")
    cluster.kill_nodes([leader, *others])
    for node in others[:2]:
        node.start_process()
    time.sleep(4)
    exit_code, output = others[0].try_command("cluster", "recover", "--accept-data-loss")
    assert exit_code == 0 or follower.peer_id in output, output
