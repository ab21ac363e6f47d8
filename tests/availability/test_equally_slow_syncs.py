"""Every sync of every replica takes 2.6 s, so an entry that just misses one waits for 5.2 s."""

import collections
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness import build_shim

DURATION_S = 40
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
    if (!access("FLAG_PATH", F_OK) && __builtin_strstr(path, "/shards/")) usleep(2600000);
    return next(descriptor);
}
"""


def send_during_slow_syncs(start_cluster, flag_path):
    """Returns the number of changes of primaries, and the count of each HTTP status."""
    source = SHIM_SOURCE.replace("FLAG_PATH", str(flag_path))
    cluster = start_cluster(5, 1, init_arguments=["--shards=4"], environment=build_shim(source), is_in_memory=True)
    (sender,) = cluster.member_nodes
    for group in GROUPS:
        sender.create_group(group, [])
    flag_path.touch()
    end_time, statuses, primaries, change_count = time.monotonic() + DURATION_S, [], {}, 0

    def send_messages(group):
        while time.monotonic() < end_time:
            statuses.append(sender.send_message(group, "payload")[0])
            time.sleep(0.1)

    with ThreadPoolExecutor(len(GROUPS)) as executor:
        results = executor.map(send_messages, GROUPS)
        while time.monotonic() < end_time:
            for node in cluster.storage_nodes:
                for shard in node.get_field("primary_shards"):
                    change_count += primaries.get(shard, node) is not node
                    primaries[shard] = node
            time.sleep(0.5)
        list(results)
    return change_count, collections.Counter(statuses)


def test_primaries_stay(start_cluster, tmp_path):
    """A busy machine may move a primary for another reason. With bug 1218, there were seven changes."""
    change_count, status_counts = send_during_slow_syncs(start_cluster, tmp_path / "slow-syncs")
    assert change_count < 4, status_counts


@pytest.mark.known_issue(1218, is_intermittent=True)
def test_every_send_is_saved(start_cluster, tmp_path):
    _, status_counts = send_during_slow_syncs(start_cluster, tmp_path / "slow-syncs")
    assert set(status_counts) == {200}, status_counts
