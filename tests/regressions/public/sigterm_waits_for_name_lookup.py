"""SIGTERM must stop a node within 10 s while its peer restarts and the name servers are silent.

`--control` keeps them up.
"""

import shutil
import time

from support import IS_CONTROL, Cluster, NameServer, place_on_machine, require, run_script, wait_until


def main() -> tuple[str, str, bool]:
    with Cluster(1, configure_node=place_on_machine) as cluster:
        seed = cluster.nodes[0]
        server = NameServer("10.7.0.254", {"seed.listcast.test": seed.machine.ip})
        node = cluster.add_node(is_started=False)
        node.machine.replace_file("/etc/resolv.conf", "nameserver 10.7.0.254\noptions timeout:10 attempts:2\n")
        node.seeds = ["seed.listcast.test:7400"]
        node.start_process()
        node.wait_until_ready()
        require(wait_until((node.directory / "peers.txt").exists, 30), "the node has saved no addresses")
        require(wait_until((node.directory / "shards").exists, 60), "the node has no storage")
        cluster.wait_until_settled()

        server.is_silent = not IS_CONTROL
        (node.directory / "peers.txt").unlink()
        # The node can neither read nor rewrite its addresses.
        (node.directory / "peers.txt").mkdir()
        shutil.rmtree(node.directory / "shards")
        require(
            wait_until(lambda: "restarting the peer" in node.log_file.read_text(), 60), "the peer has not restarted"
        )
        start_time = time.monotonic()
        exit_code = node.stop_process()
        duration_s = time.monotonic() - start_time
        return (
            "exit code 0 within 10 s",
            f"exit code {exit_code} after {duration_s:.1f} s",
            exit_code != 0 or duration_s > 10,
        )


run_script(main)
