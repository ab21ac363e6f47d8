"""A node that joins its cluster again goes on answering its clients."""

import contextlib
import time

from harness import Stream, build_shim, wait_until

SLOW_RESOLVER = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <netdb.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

/* Resolves "seed.test" to $SEED_IP, which takes 20 s while the file $FAULT_FILE exists. */
int getaddrinfo(const char *name, const char *service, const struct addrinfo *hints, struct addrinfo **result) {
    __typeof__(getaddrinfo) *next = dlsym(RTLD_NEXT, "getaddrinfo");
    if (name == NULL || strcmp(name, "seed.test") != 0) return next(name, service, hints, result);
    if (access(getenv("FAULT_FILE"), F_OK) == 0) sleep(20);
    return next(getenv("SEED_IP"), service, hints, result);
}
"""


def test_calls_are_answered_during_a_readmission_with_a_slow_resolver(start_cluster, tmp_path):
    fault_file = tmp_path / "fault"
    cluster = start_cluster(3)
    seed = cluster.nodes[0]
    cluster.environment = build_shim(SLOW_RESOLVER) | {"FAULT_FILE": str(fault_file), "SEED_IP": seed.ip}
    node = cluster.add_member(arguments=["--lease", "1s"])
    node.stop_process()
    node.start_process(seeds=["seed.test:7400"])
    node.wait_until_ready()
    seed.create_group("room", [seed, node])
    with contextlib.closing(Stream(node)) as stream:
        fault_file.touch()
        node.pause_process()
        wait_until(lambda: node.peer_id not in seed.get_cursors("room"), "the lease to expire")
        node.resume_process()
        deadline = time.monotonic() + 3
        while time.monotonic() < deadline:
            request_id = stream.start_call("show", group="room", timeout_ms=1000)
            assert stream.wait_for_answer(request_id, 3).get("code") != "no_answer"
        wait_until(node.is_ready, "the node to be admitted again", timeout_s=10)
