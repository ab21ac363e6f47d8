"""Adding a host whose disk cannot hold the data erases histories on all replicas, or stops the sends.

Three hosts with 300 MiB disks store 37 MiB of histories (MODE=backlog: of owed messages). A fourth with a 30 MiB disk joins.
With --control, it has 300 MiB too.
"""

from support import *


def main():
    is_backlog = os.environ.get("MODE") == "backlog"
    with Cluster(int(os.environ.get("HOST_COUNT", 3)), 2, os.environ.get("INIT", "").split(), disk_mib=300) as cluster:
        (sender, member), groups = cluster.member_nodes, [f"group-{index}" for index in range(48)]
        for group in groups:
            sender.create_group(group, [member]) if is_backlog else sender.create_group(group, [], history_ms=86400000)
        saved = sender.send_messages(groups, 200, 4000)
        time.sleep(3)
        node = cluster.add_node(disk_mib=300 if IS_CONTROL else int(os.environ.get("DISK_MIB", 30)))
        time.sleep(30)
        outcomes = collections.Counter(sender.send_message(group, b"x")[1].get("code", "saved") for group in groups)
        stored_count = sum(len(saved.keys() & read_history(sender, group).keys()) for group in groups)
        print_line("MiB of segments:", [get_segment_mib(other) for other in [*cluster.storage_nodes, node]])
        return (
            f"{len(saved)} readable messages, and {len(groups)} saved sends",
            f"{stored_count} readable messages; sends: {dict(outcomes)}",
            stored_count < len(saved) or outcomes["saved"] < len(groups),
        )


run_script(main)
