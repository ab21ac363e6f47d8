"""A new subscriber on a restored node gets no `long_absence` for a join that the restore has undone.

`--control` uses a `--no-storage` member, whose directory is not restored.
"""

from support import IS_CONTROL, Cluster, back_up_nodes, force_recovery, require, restore_nodes, run_script


def receive_types(member, duration_s):
    return [event["type"] for event in member.receive_events(lambda _: False, duration_s)]


def main():
    with Cluster(3, int(IS_CONTROL)) as cluster:
        admin, member = cluster.nodes[0], cluster.nodes[-1]
        back_up_nodes(cluster, cluster.storage_nodes)
        admin.create_group("room", [member])
        admin.send_messages(["room"], 1)
        require("message" in receive_types(member, 3), "the message was not delivered")
        restore_nodes(cluster, cluster.storage_nodes)
        force_recovery(admin)
        member.wait_until_ready()
        types = receive_types(member, 5)
        return "long_absence", types, "long_absence" not in types


run_script(main)
