"""A node that can start no thread keeps serving through a change of the directory, and stops in order.

The shim gives the `EAGAIN` of `RLIMIT_NPROC`, `TasksMax` and `pids.max`. With --control, threads start.
"""

import time

from support import IS_CONTROL, Cluster, build_shim, run_script, wait_until

SHIM_SOURCE = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <stdlib.h>
#include <unistd.h>

int pthread_create(void *thread, const void *attributes, void *(*body)(void *), void *argument) {
    int (*next)(void *, const void *, void *(*)(void *), void *) = dlsym(RTLD_NEXT, "pthread_create");
    return access(getenv("FAULT_FILE"), F_OK) == 0 ? EAGAIN : next(thread, attributes, body, argument);
}
"""
# Longer than the 10 s for which tokio keeps an idle blocking thread.
IDLE_TIME_S = 30


def main() -> tuple[str, str, bool]:
    with Cluster(3) as cluster:
        node, fault_file = cluster.storage_nodes[2], cluster.directory / "fault"
        node.stop_process()
        node.environment = build_shim(SHIM_SOURCE) | {"FAULT_FILE": str(fault_file)}
        node.start_process()
        node.wait_until_ready()
        cluster.wait_until_settled()
        if not IS_CONTROL:
            fault_file.touch()
        time.sleep(IDLE_TIME_S)
        member = cluster.add_node(is_storage=False)
        member.create_group("room", [node])
        wait_until(lambda: not node.is_running(), 10)
        actual = f"send status {node.send_message('room', b'x')[0]}, exit code {node.stop_process()}"
        expected = "send status 200, exit code 0"
        return expected, actual, actual != expected


run_script(main)
