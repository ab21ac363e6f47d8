"""After a restore, a subscriber that acknowledges nothing makes the stored cursors of the next one skip saved sends.

The cursors are of a lost history of 40 groups. The first subscriber is given the sends from before `cluster recover`.
`--control` leaves it out.
"""

from support import IS_CONTROL, Cluster, back_up_nodes, force_recovery, get_messages, require, restore_nodes, run_script

GROUPS = [f"room-{index}" for index in range(40)]


def receive_through(member, sent, cursors=None):
    events = member.receive_events(lambda events: get_messages(events).keys() >= sent.keys(), 30, cursors)
    require(get_messages(events).keys() >= sent.keys(), f"the last messages are not delivered: {events[-1:]}")
    return events


def main():
    with Cluster(3, 1) as cluster:
        sender, (member,) = cluster.storage_nodes[0], cluster.member_nodes
        for group in GROUPS:
            sender.create_group(group, [member])
        back_up_nodes(cluster, cluster.storage_nodes)
        receive_through(member, sender.send_messages(GROUPS, 5, label="undone"))
        member.stop_process()
        restore_nodes(cluster, cluster.storage_nodes)
        sender.wait_until_ready()
        sender.send_messages(GROUPS, 3, label="saved")
        force_recovery(sender)
        member.start_process()
        member.wait_until_ready()
        sent = sender.send_messages(GROUPS, 1, label="last")
        if not IS_CONTROL:
            receive_through(member, sent)
        events = receive_through(member, sent, dict.fromkeys(GROUPS, 5))
        groups = {event["group"] for event in events if event["type"] == "gap" and event["first_sequence"] == 1}
        return f"{len(GROUPS)} groups have a gap from 1", f"{len(groups)} have one", len(groups) < len(GROUPS)


run_script(main)
