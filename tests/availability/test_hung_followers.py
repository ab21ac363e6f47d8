"""One long sync of the primary does not postpone the replacement of followers whose disks still hang."""

import time
from pathlib import Path

from harness import build_shim, poll_until

HANG_DURATION_S = 40
SHIM_SOURCE = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <stdio.h>
#include <string.h>
#include <unistd.h>
int fdatasync(int descriptor) {
    int (*next)(int) = dlsym(RTLD_NEXT, "fdatasync");
    char path[600], link[64];
    snprintf(link, sizeof link, "/proc/self/fd/%d", descriptor);
    ssize_t length = readlink(link, path, 511);
    path[length < 0 ? 0 : length] = 0;
    if (strstr(path, "/shards/")) {
        strcpy(strstr(path, "/node-"), ".hung");
        while (!access(path, F_OK)) usleep(20000);
    }
    return next(descriptor);
}
"""


def has_replica(node):
    return any(b"first-payload" in path.read_bytes() for path in node.data_directory.glob("shards/log-*"))


def test_hung_followers_are_replaced_after_common_hang(start_cluster):
    """The disks of both followers hang for good. All other disks hang for the first 40 s too."""
    arguments = ["--shards=1", "--replicas=3"]
    cluster = start_cluster(5, 1, init_arguments=arguments, environment=build_shim(SHIM_SOURCE), is_in_memory=True)
    (sender,), nodes = cluster.member_nodes, cluster.storage_nodes
    sender.create_group("room", [], history_ms=3_600_000)
    sender.save_message("room", "first-payload")
    time.sleep(1)
    followers = [node for node in nodes if has_replica(node) and not node.get_field("primary_shards")]
    for node in nodes:
        Path(f"{node.disk}.hung").touch()
    deadline = time.monotonic() + HANG_DURATION_S
    while time.monotonic() < deadline:
        sender.send_message("room", "x", timeout_ms=2000)
        time.sleep(0.2)
    for node in set(nodes) - set(followers):
        Path(f"{node.disk}.hung").unlink(missing_ok=True)
    # With bug 1220, the outage lasted twice as long as the hang.
    assert poll_until(lambda: sender.send_message("room", "x", timeout_ms=1500)[0] == 200, 60, 0.5)
