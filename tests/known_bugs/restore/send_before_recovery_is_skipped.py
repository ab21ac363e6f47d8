"""Restored nodes acknowledge sends before `cluster recover`, and a member skips them without a gap that covers them.

The member has received five messages that the restore undoes, and is stopped. `--control` sends after the command.
"""

from support import (
    IS_CONTROL,
    Cluster,
    back_up_nodes,
    compare_deliveries,
    force_recovery,
    get_messages,
    require,
    restore_nodes,
    run_script,
)


def main():
    with Cluster(3, 1) as cluster:
        sender, (member,) = cluster.storage_nodes[0], cluster.member_nodes
        sender.create_group("room", [member])
        back_up_nodes(cluster, cluster.storage_nodes)
        undone = sender.send_messages(["room"], 5, label="undone")
        require(not compare_deliveries(member, undone)[2], "the member lacks messages before the restore")
        member.stop_process()
        restore_nodes(cluster, cluster.storage_nodes)
        if IS_CONTROL:
            force_recovery(sender)
        answers = [sender.send_message("room", f"saved {index}", timeout_ms=3000) for index in range(3)]
        sequences = [answer["sequence"] for status, answer in answers if status == 200]
        if not IS_CONTROL:
            force_recovery(sender)
        member.start_process()
        member.wait_until_ready()
        events = member.receive_events(lambda events: False, 4, {"room": 5})
        gaps = [(event["first_sequence"], event["last_sequence"]) for event in events if event["type"] == "gap"]
        skipped = [
            sequence
            for sequence in sequences
            if ("room", sequence) not in get_messages(events)
            and not any(first <= sequence <= last for first, last in gaps)
        ]
        return (
            "each acknowledged send is delivered or is within a gap, or the subscription fails",
            f"acknowledged {sequences}, gaps {gaps}, skipped {skipped}",
            bool(skipped) and all(event["type"] != "error" for event in events),
        )


run_script(main)
