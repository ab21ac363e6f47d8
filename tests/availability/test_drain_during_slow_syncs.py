"""A node can be drained while the shards commit slowly."""

import subprocess
import threading
import time

from harness import build_shim, poll_until, wait_until

DRAIN_TIMEOUT_S = 50
GROUPS = [f"room-{index}" for index in range(12)]
SHIM_SOURCE = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <unistd.h>
int fdatasync(int descriptor) {
    int (*next)(int) = dlsym(RTLD_NEXT, "fdatasync");
    char path[512], link[64];
    __builtin_snprintf(link, sizeof link, "/proc/self/fd/%d", descriptor);
    ssize_t length = readlink(link, path, sizeof path - 1);
    path[length < 0 ? 0 : length] = 0;
    if (!access("FLAG_PATH", F_OK) && __builtin_strstr(path, "/shards/")) usleep(SYNC_DELAY_US);
    return next(descriptor);
}
"""


def sum_metric(cluster, name):
    return sum(node.get_metric(name) for node in cluster.storage_nodes)


def test_drain_ends_while_syncs_are_slow(start_cluster, tmp_path):
    """Each sync of a replica takes 1.1 s. The controllers' disks are fast."""
    flag_path, sync_delay_us = tmp_path / "slow-syncs", 1_100_000
    source = SHIM_SOURCE.replace("FLAG_PATH", str(flag_path)).replace("SYNC_DELAY_US", str(sync_delay_us))
    arguments = ["--shards=4", "--seal-size=1MiB"]
    cluster = start_cluster(6, 1, init_arguments=arguments, environment=build_shim(source), is_in_memory=True)
    (sender,) = cluster.member_nodes
    for group in GROUPS:
        sender.create_group(group, [], history_ms=3_600_000)
    sender.save_messages(GROUPS, 130, 4000)
    wait_until(lambda: sum_metric(cluster, "shard_segments"), "a segment")
    wait_until(lambda: not sum_metric(cluster, "shard_sealing_shards"), "the end of the sealing", 60)
    holder = cluster.storage_nodes[-1]
    cluster.wait_until_settled()

    stop, statuses = threading.Event(), []

    def send_messages(group):
        while not stop.wait(0.1):
            statuses.append(sender.send_message(group, "payload")[0])

    flag_path.touch()
    for group in GROUPS:
        threading.Thread(target=send_messages, args=(group,), daemon=True).start()
    time.sleep(3)
    start_time = time.monotonic()
    process = cluster.start_process(
        holder.build_command("peer", "drain"), stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True
    )
    is_removed = poll_until(lambda: process.poll() == 0, DRAIN_TIMEOUT_S)
    process.kill()
    outputs = process.stdout.read().splitlines()
    stop.set()
    summary = (
        f"is_removed={is_removed} after {time.monotonic() - start_time:.0f} s, "
        f"{statuses.count(200)} of {len(statuses)} sends saved, last outputs: {outputs[-3:]}"
    )
    assert is_removed, summary
