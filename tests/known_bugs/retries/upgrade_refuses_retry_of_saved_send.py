"""A keyed send is saved under LISTCAST_PREVIOUS_BINARY, its only member is replaced, and it is retried after the upgrade.

Promise G8 and docs/groups.md: an equal send to the same group gets the first sequence. The name is never deleted.
With --control, the first member stays. With --empty, the opposite error: a recreated group that keeps a history and
has no members acknowledges a send with its predecessor's sequence, and does not save it.
"""

import os
import signal
import sys
import time

import support
from support import IS_CONTROL, Cluster, run_check, wait_until


def detect_bug():
    new_binary, support.BINARY = support.BINARY, os.environ["LISTCAST_PREVIOUS_BINARY"]
    with Cluster() as cluster:
        sender, first_member, second_member = cluster.nodes
        send_arguments = ["send", "room", "payload", "--idempotency-key", "key-1", "--json"]
        is_empty = "--empty" in sys.argv
        sender.create_group("room", [] if is_empty else [first_member])
        first = sender.run_command(*send_arguments, check=True)
        if is_empty:
            sender.request_json("/v1/groups/room", "DELETE")
            sender.create_group("room", [], history_ms=3_600_000)
        else:
            second_member.request_json(f"/v1/groups/room/members/{second_member.peer_id}", "PUT")
            if not IS_CONTROL:
                first_member.request_json(f"/v1/groups/room/members/{first_member.peer_id}", "DELETE")
        assert is_empty or sender.run_command(*send_arguments, check=True).stdout == first.stdout
        # Each shard has to write a checkpoint, or the new executable replays the group's creation from the log.
        for index in range(32):
            sender.create_group(f"filler-{index}", [])
            sender.run_command("send", f"filler-{index}", "--lines", input=("x" * 4000 + "\n") * 2500, check=True)
        time.sleep(5)
        support.BINARY = new_binary
        for node in cluster.nodes:
            node.stop(signal.SIGTERM)
        for node in cluster.nodes:
            node.start(False)
        for node in cluster.nodes:
            node.wait_until_ready()
        wait_until(cluster.is_healthy, "all shards to be healthy")
        time.sleep(3)
        retry = sender.run_command(*send_arguments)
        print(
            f"first answer: {first.stdout}after the upgrade: exit code {retry.returncode}, {retry.stdout}{retry.stderr}"
        )
        if is_empty:
            messages = sender.request_json("/v1/groups/room/messages")["messages"]
            print(f"history: {messages}")
            return retry.returncode == 0 and not messages
        return retry.stdout != first.stdout


run_check(detect_bug)
