"""Bugs 109 and 121 with an intact `directory.log`: the directory has not changed between the images and the power loss.

A running member follows the restored nodes, and skips the sends before `cluster recover`. `--control` sends after it.
"""

from support import *


def main():
    with Cluster(3, 1) as cluster:
        nodes, (member,) = cluster.storage_nodes, cluster.member_nodes
        sender, events = nodes[0], []
        sender.create_group("room", [member])
        stream = Stream(member, 0.2)
        stream.send_requests({"op": "subscribe", "id": 1})

        def read_events(duration_s):
            deadline = time.monotonic() + duration_s
            while time.monotonic() < deadline:
                for item in stream.receive_items():
                    events.append(item)
                    if item["type"] == "message":
                        stream.send_requests({"op": "ack", "group": "room", "sequence": item["sequence"]})

        read_events(4)
        for node in nodes:
            node.process.send_signal(signal.SIGSTOP)
        for node in nodes:
            shutil.copytree(node.directory, f"{node.directory}.backup", ignore=shutil.ignore_patterns("*.sock"))
        for node in nodes:
            node.process.send_signal(signal.SIGCONT)
        sender.send_messages(["room"], 5, label="undone")
        read_events(3)
        require(len(get_messages(events)) == 5, "the member lacks messages before the restore")
        events.clear()
        cluster.stop_nodes(nodes, signal.SIGKILL)
        restore_nodes(cluster, nodes)
        if IS_CONTROL:
            force_recovery(sender)
        saved = sender.send_messages(["room"], 3, label="saved") if wait_until(sender.is_ready, 15) else {}
        read_events(3)
        if not IS_CONTROL:
            force_recovery(sender)
        read_events(8)
        gaps = [(event["first_sequence"], event["last_sequence"]) for event in events if event["type"] == "gap"]
        skipped = [
            key[1]
            for key in saved
            if key not in get_messages(events) and not any(first <= key[1] <= last for first, last in gaps)
        ]
        errors = [event for event in events if event["type"] == "error"]
        return (
            "each acknowledged send is delivered or within a gap",
            f"saved {len(saved)}, gaps {gaps}, skipped {skipped}, errors {errors}",
            bool(skipped) and not errors,
        )


run_script(main)
