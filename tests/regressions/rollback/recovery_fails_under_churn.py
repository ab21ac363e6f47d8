"""`cluster recover --accept-data-loss` never recovers a shard while peers without storage start and stop.

Four of six storage hosts are lost. Meanwhile one `--no-storage` node per second starts or
stops in order, as under autoscaling. `--control` leaves that out.
"""

import itertools
import signal
import threading
import time

from support import IS_CONTROL, Cluster, Node, print_line, require, run_script

GROUPS = [f"room-{index}" for index in range(40)]
ATTEMPT_COUNT = 3


def run_churn(members, stop_event):
    for member in itertools.cycle(members):
        member.stop_process()
        stop_event.wait(1)
        member.start_process()
        if stop_event.wait(1):
            return


def send_probe(sender: Node, group: str) -> int:
    """Returns the HTTP status of a send to `group`."""
    status: int = sender.send_message(group, b"probe", timeout_ms=300)[0]
    # The lost hosts are a write quorum, so the recovery may undo the creation of a group.
    if status == 404:
        sender.send_http("PUT", f"/v1/groups/{group}", {"members": [sender.peer_id]}, role="api")
        status = sender.send_message(group, b"probe", timeout_ms=300)[0]
    return status


def count_failed_sends(sender):
    return sum(send_probe(sender, group) != 200 for group in GROUPS)


def main():
    with Cluster(6, 4) as cluster:
        sender = cluster.storage_nodes[0]
        for group in GROUPS:
            sender.create_group(group, [sender])
        sender.send_messages(GROUPS, 5)
        lost_nodes = cluster.storage_nodes[2:]
        cluster.stop_nodes(lost_nodes, signal.SIGKILL)
        time.sleep(6)
        require(count_failed_sends(sender) > 0, "no shard needs a recovery")
        stop_event = threading.Event()
        thread = threading.Thread(target=run_churn, args=(cluster.member_nodes, stop_event), daemon=True)
        if not IS_CONTROL:
            thread.start()
        for _ in range(ATTEMPT_COUNT):
            exit_code, output = sender.run_command("cluster", "recover", "--accept-data-loss")
            print_line(f"exit code {exit_code}: {output.splitlines()[-1][:200]}")
            if exit_code == 0:
                break
        failure_count = count_failed_sends(sender)
        stop_event.set()
        if not IS_CONTROL:
            thread.join()
            print_line(
                "without churn, the exit code is", sender.run_command("cluster", "recover", "--accept-data-loss")[0]
            )
        actual = f"exit code {exit_code}, and sends fail in {failure_count} of {len(GROUPS)} groups"
        return "exit code 0, and every group accepts a send", actual, exit_code != 0 or failure_count > 0


run_script(main)
