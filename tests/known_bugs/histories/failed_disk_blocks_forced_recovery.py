#!/usr/bin/env python3
"""O13, O17: two of five hosts are lost, and the writes of a third fail. `cluster recover --accept-data-loss` must continue
from the two healthy hosts, or name the node that it awaits. --control kills the third instead."""

from controller_faults import *


def main():
    with Cluster(5, 1, environment=build_shim()) as cluster:
        _, (leader, follower, *others) = prepare_cluster(cluster)
        follower.stop_process(signal.SIGKILL) if IS_CONTROL else set_disk_fault(follower, "write", True)
        cluster.stop_nodes([leader, *others], signal.SIGKILL)
        for node in others[:2]:
            node.start_process()
        time.sleep(4)
        exit_code, output = others[0].run_command("cluster", "recover", "--accept-data-loss")
        print_line(follower.name, exit_code, output)
        is_named = follower.peer_id in output
        return "exit code 0, or the node is named", (exit_code, is_named), exit_code != 0 and not is_named


run_script(main)
