"""Without another running peer, restored nodes exit if the retention was changed after the backup.

The restore drops the file times. `--control` preserves them.
"""

import time

from support import IS_CONTROL, Cluster, back_up_nodes, replace_directory, require, restart_nodes, run_script


def change_retention(cluster, configuration_file):
    require(cluster.nodes[0].run_command("cluster", "settings", "--retention", "72h")[0] == 0, "the change failed")
    configuration_file.write_text('retention = "72h"\n')
    restart_nodes(cluster, cluster.nodes)
    cluster.wait_until_settled()


def main():
    with Cluster(3) as cluster:
        configuration_file = cluster.directory / "listcast.toml"
        configuration_file.write_text('retention = "24h"\n')
        for node in cluster.nodes:
            node.arguments = ["--config", configuration_file]
        back_up_nodes(cluster, cluster.storage_nodes)
        change_retention(cluster, configuration_file)
        cluster.stop_nodes(cluster.nodes)
        for node in cluster.nodes:
            replace_directory(node, f"{node.directory}.backup")
            if not IS_CONTROL:
                (node.directory / "settings.json").touch()
            node.start_process()
        time.sleep(8)
        exit_codes = [node.process.poll() for node in cluster.nodes]
        return "all nodes run", f"exit codes {exit_codes}", exit_codes != [None] * 3


run_script(main)
