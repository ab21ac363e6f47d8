"""A node whose disk completes no write must still exit within 10 s of SIGTERM. With --control, the disk works."""

import time

from support import IS_CONTROL, Cluster, build_shim, require, run_script, set_disk_fault, wait_until

# The promised 10 s, and a margin for a loaded machine. Without the fix, the node never exits.
EXIT_TIMEOUT_S = 20


def main() -> tuple[str, str, bool]:
    with Cluster(3, 1, environment=build_shim()) as cluster:
        node, member = cluster.storage_nodes[0], cluster.member_nodes[0]
        member.create_group("room", [member])
        set_disk_fault(node, "hung-write", not IS_CONTROL)
        require(member.send_message("room", b"saved", timeout_ms=30000)[0] == 200, "the send has failed")
        start_time = time.monotonic()
        node.process.terminate()
        has_exited = wait_until(lambda: not node.is_running(), EXIT_TIMEOUT_S)
        actual = f"exit code {node.process.poll()} after {time.monotonic() - start_time:.1f} s"
        return "an exit within 10 s", actual, not has_exited


run_script(main)
