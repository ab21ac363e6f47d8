"""One backup is restored twice. Each time, a member whose cursor is in the undone history gets every new message.

The member's node runs through the first restore, and is stopped during the second. `--control` restarts the storage
nodes without restoring them, which must skip no sequence.
"""

from support import (
    IS_CONTROL,
    Cluster,
    back_up_nodes,
    compare_deliveries,
    force_recovery,
    get_messages,
    require,
    restart_nodes,
    restore_nodes,
    run_script,
)


def main():
    with Cluster(3, 1) as cluster:
        (member,), sender, groups = (
            cluster.member_nodes,
            cluster.storage_nodes[0],
            [f"group-{index}" for index in range(16)],
        )
        for group in groups:
            sender.create_group(group, [member])
        back_up_nodes(cluster, cluster.storage_nodes)
        saved = sender.send_messages(groups, 5, label="undone")
        require(not compare_deliveries(member, saved)[2], "the member lacks messages before the restore")
        for is_member_stopped in (False, True):
            cursors = {group: max(sequence for other, sequence in saved if other == group) for group in groups}
            cluster.stop_nodes([member] if is_member_stopped else [])
            if IS_CONTROL:
                restart_nodes(cluster, cluster.storage_nodes)
            else:
                restore_nodes(cluster, cluster.storage_nodes)
                force_recovery(sender)
            saved = sender.send_messages(groups, 8, label="saved")
            if is_member_stopped:
                member.start_process()
            member.wait_until_ready()
            expected, actual, is_bug = compare_deliveries(member, saved, cursors=cursors)
            if is_bug:
                return expected, actual, True
            events = member.receive_events(
                lambda events, saved=saved: get_messages(events).keys() >= saved.keys(), 20, cursors
            )
            notified_count = len({event["group"] for event in events if event["type"] == "gap"})
            expected_count = 0 if IS_CONTROL else len(groups)
            if notified_count != expected_count:
                return f"a gap in {expected_count} groups", f"a gap in {notified_count}", True
        return expected, actual, False


run_script(main)
