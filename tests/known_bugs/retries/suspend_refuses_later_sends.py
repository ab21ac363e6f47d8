"""The machine of a client and its node is suspended for 12 s. After the node serves again, the client sends.

Both processes get SIGSTOP, and a preloaded library subtracts that time from CLOCK_MONOTONIC. CLOCK_BOOTTIME counts it,
as in a Linux suspend. Promise F1, and docs/api.md: only a request whose client has given up is refused for its deadline.
With --control, the processes are only paused.
"""

import mmap
import os
import signal
import struct
import subprocess
import time

from support import IS_CONTROL, Cluster, Driver, get_driver_commands, run_check, wait_until

SUSPEND_SECONDS, SEND_COUNT = 12, 200
LIBRARY_SOURCE = r"""
#define _GNU_SOURCE
#include <fcntl.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>
static volatile long *offset_ns;
__attribute__((constructor)) static void map_offset(void) {
    offset_ns = mmap(0, 8, PROT_READ, MAP_SHARED, open(getenv("SUSPEND_OFFSET_FILE"), O_RDONLY), 0);
}
int clock_gettime(clockid_t id, struct timespec *time) {
    int result = syscall(SYS_clock_gettime, id, time);
    if (offset_ns && (id == CLOCK_MONOTONIC || id == CLOCK_MONOTONIC_COARSE || id == CLOCK_MONOTONIC_RAW)) {
        long ns = time->tv_sec * 1000000000 + time->tv_nsec - *offset_ns;
        *time = (struct timespec){ns / 1000000000, ns % 1000000000};
    }
    return result;
}
"""


def detect_bug():
    has_refusal = False
    print(f"expected: all {SEND_COUNT} sends, called 8 s after the resume with a timeout of 10 s, are acknowledged")
    with Cluster() as cluster:
        library_path, offset_path = cluster.directory / "suspend.so", cluster.directory / "offset"
        subprocess.run(
            ["gcc", "-shared", "-fPIC", "-xc", "-", "-o", library_path], input=LIBRARY_SOURCE, text=True, check=True
        )
        offset_path.write_bytes(bytes(8))
        offset = mmap.mmap(os.open(offset_path, os.O_RDWR), 8)
        os.environ.update(LD_PRELOAD=str(library_path), SUSPEND_OFFSET_FILE=str(offset_path))
        node = cluster.add_member()
        node.create_group("room", [node])
        drivers = {language: Driver(language, node) for language in get_driver_commands()}
        for driver in drivers.values():
            assert "result" in driver.start_send("room", "before").result(15)
        processes = [node.process, *(driver.process for driver in drivers.values())]
        for process in processes:
            process.send_signal(signal.SIGSTOP)
        time.sleep(SUSPEND_SECONDS + 0.1)
        offset[:] = struct.pack("q", 0 if IS_CONTROL else SUSPEND_SECONDS * 10**9)
        for process in processes:
            process.send_signal(signal.SIGCONT)
        time.sleep(8)
        wait_until(lambda: node.send_message("room"), "an HTTP send to succeed")
        for language, driver in drivers.items():
            start_time = time.monotonic()
            # The pause makes the driver read all commands together.
            driver.process.send_signal(signal.SIGSTOP)
            futures = [driver.start_send("room", "after") for _ in range(SEND_COUNT)]
            driver.process.send_signal(signal.SIGCONT)
            errors = [answer["error"] for future in futures if "error" in (answer := future.result(15))]
            print(f"actual, {language}: {len(errors)} failed within {time.monotonic() - start_time:.2f} s {errors[:1]}")
            has_refusal |= bool(errors)
    return has_refusal


run_check(detect_bug)
