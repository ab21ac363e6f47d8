"""Expiry is several periods late while some commits take over a second, although every call is acknowledged.

One storage host with `--replicas 1`, or HOST_COUNT hosts. SLOW_PERCENT of the log's syncs take 1.2 s.
With --control, all of them do, which is the case that the fix of bug 425 covers.
"""

import subprocess
import time

from support import IS_CONTROL, Cluster, Stream, get_parameter, print_line, run_script

SHIM_SOURCE = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <stdlib.h>
#include <unistd.h>

/* Delays $SLOW_PERCENT of the syncs by 1.2 s while the file $FAULT_FILE exists. */
int fdatasync(int descriptor) {
    int (*next)(int) = dlsym(RTLD_NEXT, "fdatasync");
    if (access(getenv("FAULT_FILE"), F_OK) == 0 && random() % 100 < atoi(getenv("SLOW_PERCENT"))) usleep(1200000);
    return next(descriptor);
}
"""

PERIOD_S = 20
HOST_COUNT = get_parameter("HOST_COUNT", 1)


def main():
    with Cluster(["--replicas", "1"] if HOST_COUNT == 1 else []) as cluster:
        shim, fault_file = cluster.directory / "shim.so", cluster.directory / "fault"
        command = ["gcc", "-shared", "-fPIC", "-x", "c", "-o", shim, "-", "-ldl"]
        subprocess.run(command, input=SHIM_SOURCE.encode(), check=True)
        slow_percent = "100" if IS_CONTROL else get_parameter("SLOW_PERCENT", "40")
        environment = {
            "LD_PRELOAD": str(shim),
            "FAULT_FILE": str(fault_file),
            "SLOW_PERCENT": slow_percent,
        }
        node, *_ = [cluster.add_node(environment=environment) for _ in range(HOST_COUNT)]
        cluster.wait_replicated()
        body = {
            "group": "room",
            "members": ["ab" * 16],
            "retention_ms": PERIOD_S * 1000,
            "op": "create",
        }
        assert Stream(node).run_pipeline([body]) == {"ok": 1}
        fault_file.touch()
        assert node.send_http("POST", "/v1/groups/room/messages", b"saved")[0] == 200
        start_time, retained_count, max_latency_s = time.monotonic(), 1, 0
        while retained_count and (age_s := time.monotonic() - start_time) < 4 * PERIOD_S:
            time.sleep(3)
            call_time = time.monotonic()
            retained_count = node.get_json("/v1/groups/room")["retained_message_count"]
            max_latency_s = max(max_latency_s, time.monotonic() - call_time)
        print_line(f"the slowest call took {max_latency_s:.1f} s")
        return (
            age_s < 2 * PERIOD_S,
            f"expiry after about {PERIOD_S} s",
            f"{retained_count} retained after {age_s:.0f} s",
        )


run_script(main)
