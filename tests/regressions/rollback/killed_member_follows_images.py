"""Bug 109: a member that was killed gets a gap for the sequences that images of running nodes give out again.

The directory does not change after the images, and nobody runs `cluster recover`.
"""

import shutil
import signal
from pathlib import Path

from support import Cluster, get_messages, require, restore_nodes, run_script, wait_until


def main():
    with Cluster(3, 1) as cluster:
        nodes, (member,) = cluster.storage_nodes, cluster.member_nodes
        sender, record_path = nodes[0], Path(member.directory, "delivery.position")
        sender.create_group("room", [member])
        for node in nodes:
            node.process.send_signal(signal.SIGSTOP)
        for node in nodes:
            shutil.copytree(node.directory, f"{node.directory}.backup", ignore=shutil.ignore_patterns("*.sock"))
        for node in nodes:
            node.process.send_signal(signal.SIGCONT)
        sender.send_messages(["room"], 3, label="undone")
        events = member.receive_events(lambda events: len(get_messages(events)) == 3, 20)
        require(len(get_messages(events)) == 3, "the member lacks messages before the restore")
        wait_until(lambda: record_path.exists() and b"room" in record_path.read_bytes(), 20)
        cluster.stop_nodes(cluster.nodes, signal.SIGKILL)
        restore_nodes(cluster, nodes)
        sender.wait_until_ready()
        sender.send_messages(["room"], 5, label="saved")
        member.start_process()
        expected = "the member is refused, or gets a gap from 1 to 3 and the messages 4 and 5"
        if not wait_until(member.is_ready, 20):
            reason = member.get_json("/v1/status")["not_ready_reason"]
            return expected, reason, "descend" not in reason
        events = member.receive_events(lambda events: ("room", 5) in get_messages(events), 20, {"room": 3})
        gaps = [(event["first_sequence"], event["last_sequence"]) for event in events if event["type"] == "gap"]
        sequences = [sequence for _, sequence in get_messages(events)]
        return expected, f"gaps {gaps}, messages {sequences}", (gaps, sequences) != ([(1, 3)], [4, 5])


run_script(main)
