"""The nodes that a forced recovery has given up start while the others are down, and save sends that are undone.

`--control` erases their disks before they start, as "Forcing a recovery" demands.
"""

import shutil
import signal
import time

from support import IS_CONTROL, Cluster, Node, erase_disk, force_recovery, get_messages, require, run_script


def main():
    with Cluster(5) as cluster:
        member, *absent_nodes = cluster.storage_nodes
        member.create_group("room", cluster.storage_nodes)
        cluster.wait_until_settled()
        cluster.stop_nodes(absent_nodes, signal.SIGKILL)
        replacement = Node(cluster, len(cluster.nodes))
        shutil.copy(cluster.secret_file, replacement.secret_file)
        replacement.start_process()
        force_recovery(member)
        recovered_nodes = [member, replacement]
        cluster.stop_nodes(recovered_nodes, signal.SIGKILL)
        for node in absent_nodes:
            if IS_CONTROL:
                erase_disk(node)
            node.start_process()
        saved, deadline = set(), time.monotonic() + 20
        while len(saved) < 5 and time.monotonic() < deadline:
            payload = f"message-{time.monotonic_ns()}".encode()
            if absent_nodes[0].send_message("room", payload, timeout_ms=2000)[0] == 200:
                saved.add(payload)
            time.sleep(0.1)
        for node in recovered_nodes:
            node.start_process()
        member.wait_until_ready()
        last = member.send_messages(["room"], 1, label="last").keys()
        received = get_messages(member.receive_events(lambda events: get_messages(events).keys() >= last, 30))
        require(received.keys() >= last, "the last message is not delivered")
        missing_count = len(saved - set(received.values()))
        return "every saved send is delivered", f"{missing_count} of {len(saved)} are missing", missing_count > 0


run_script(main)
