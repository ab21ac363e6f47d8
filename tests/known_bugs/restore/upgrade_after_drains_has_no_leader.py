"""Two of five nodes are drained under release 11f5469. The documented upgrade then leaves no controller leader.

LISTCAST_PREVIOUS_BINARY is a build of 11f5469. `--control` leaves out the drains.
"""

import os
import time

from support import BINARY, IS_CONTROL, Cluster, print_line, require, run_script, wait_until


def main():
    with Cluster(5, binary=os.environ["LISTCAST_PREVIOUS_BINARY"]) as cluster:
        nodes = cluster.storage_nodes[0 if IS_CONTROL else 2 :]
        nodes[-1].create_group("room", nodes[-1:])
        for node in [] if IS_CONTROL else cluster.storage_nodes[:2]:
            exit_code, output = node.run_command("peer", "drain")
            require(exit_code == 0, f"the drain failed: {output}")
        time.sleep(3)
        cluster.stop_nodes(nodes)
        for node in nodes:
            node.binary = BINARY
            node.start_process()
        time.sleep(1)
        is_serving = wait_until(lambda: nodes[-1].send_message("room", "probe", timeout_ms=1000)[0] == 200, 20)
        outage = cluster.get_status().get("outage")
        if not is_serving:
            print_line("cluster recover:", nodes[-1].run_command("cluster", "recover", timeout_s=15))
        return "a send is saved within 20 s", f"is_serving {is_serving}, outage {outage}", not is_serving


run_script(main)
