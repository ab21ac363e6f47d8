#!/usr/bin/env python3
"""F9, F12: all five nodes get SIGTERM, the leader last, and start again. The syncs of the former leader's controller
storage block after the first `sync_count`. The former leader need not
coordinate, so up to ten clusters are tried. Sends must resume within 30 s. --control uses SIGKILL, so that the peers stay up
in the directory."""

from controller_faults import *

SOURCE = r"""
#define _GNU_SOURCE
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>
int fdatasync(int descriptor) {
    static int sync_count;
    char path[512] = {0}, link[64], *limit = getenv("SYNC_COUNT");
    sprintf(link, "/proc/self/fd/%d", descriptor);
    readlink(link, path, 511);
    if (limit && strstr(path, "/controller/") && ++sync_count > atoi(limit)) for (;;) sleep(1);
    return syscall(SYS_fdatasync, descriptor);
}
"""


def main():
    environment, results = build_shim(SOURCE), {}
    for sync_count in os.environ.get("SYNC_COUNTS", "7 " * 10).split():
        with Cluster(5, 1, environment=environment) as cluster:
            sender, (leader, *followers) = prepare_cluster(cluster)
            for nodes in followers, [leader]:
                cluster.stop_nodes(nodes, signal.SIGKILL if IS_CONTROL else signal.SIGTERM)
            leader.environment = {"SYNC_COUNT": sync_count}
            for node in leader, *followers:
                node.start_process()
            is_serving = wait_until(lambda: count_saved_sends(sender) == 24, 30, 0.3)
            results[sync_count] = 24 if is_serving else count_saved_sends(sender)
            print_line(results, [node.is_ready() for node in followers], str(cluster.get_status())[:110])
            if results[sync_count] < 24:
                print(*leader.log_file.read_text().splitlines()[-7:], sep="\n")
                leader.stop_process(signal.SIGKILL)
                print_line("serves once the leader is killed:", wait_until(lambda: count_saved_sends(sender) == 24, 20))
                break
    return "24 saved sends for each sync_count", results, min(results.values()) < 24


run_script(main)
