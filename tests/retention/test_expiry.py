"""A message that an absent member is owed expires after about one retention period."""

import time

import pytest

from harness import build_shim, generate_peer_id

SLOW_SYNCS = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <stdlib.h>
#include <unistd.h>

/* Delays 40% of the syncs by 1.2 s while the file $FAULT_FILE exists. */
int fdatasync(int descriptor) {
    int (*next)(int) = dlsym(RTLD_NEXT, "fdatasync");
    if (access(getenv("FAULT_FILE"), F_OK) == 0 && random() % 100 < 40) usleep(1200000);
    return next(descriptor);
}
"""
PERIOD_S = 20


@pytest.mark.known_issue(428, is_intermittent=True)
def test_message_expires_within_two_periods_while_some_syncs_are_slow(start_cluster, tmp_path):
    fault_file = tmp_path / "fault"
    environment = build_shim(SLOW_SYNCS) | {"FAULT_FILE": str(fault_file)}
    (node,) = start_cluster(1, init_arguments=["--replicas", "1"], environment=environment).nodes
    node.call_route("PUT", "/v1/groups/room", {"members": [generate_peer_id()], "retention_ms": PERIOD_S * 1000})
    fault_file.touch()
    node.save_message("room")
    start_time, retained_count = time.monotonic(), 1
    while retained_count and time.monotonic() - start_time < 2 * PERIOD_S:
        time.sleep(3)
        retained_count = node.get_json("/v1/groups/room")["retained_message_count"]
    assert time.monotonic() - start_time < 2 * PERIOD_S
