"""The examples keep their promises when a process ends at the worst moment."""

import signal
import subprocess
import sys
import time

from harness import REPOSITORY, require, wait_until


def test_chat_does_not_acknowledge_lines_that_stay_in_its_pipe(start_cluster):
    """The first reader takes one line and exits after 3 s, as with `chat | less`. The second one reads all lines."""
    cluster = start_cluster(3)
    sender, node = cluster.nodes[:2]
    sender.create_group("room", [node], open=True)
    command = ["node", REPOSITORY / "examples/chat/dist/chat.js", node.data_directory, "room", "alice"]
    require(command[1].is_file(), f"{command[1]} is not built")
    sender.run_command("send", "room", "--lines", input="message-\n" * 20)
    output = b""
    for is_reading in (False, True):
        chat = cluster.start_process(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0)
        output += b"" if is_reading else chat.stdout.readline()
        time.sleep(3)
        if not is_reading:
            chat.stdout.close()
        chat.stdin.close()
        output += chat.stdout.read() if is_reading else b""
        chat.wait(20)
    assert output.count(b"message-") >= 20


def start_standby(node):
    script = REPOSITORY / "examples/host-migration/host.py"
    command = [sys.executable, script, node.data_directory, "match", "--standby"]
    return node.cluster.start_process(command, stdout=subprocess.PIPE, text=True)


def test_standby_removes_host_without_ticks_after_crash_during_takeover(start_cluster):
    """The standby is killed when its `replace_admins` has taken effect. A pause of the storage delays the answer."""
    cluster = start_cluster(3, 2)
    host_node, standby_node = cluster.member_nodes
    members = f"{host_node.peer_id},{standby_node.peer_id}"
    host_node.run_command("group", "create", "match", "--member", members, "--admin", standby_node.peer_id)
    standby = start_standby(standby_node)
    wait_until(lambda: standby_node.get_field("has_subscriber"), "the subscription")
    time.sleep(0.4)
    for node in cluster.storage_nodes:
        node.pause_process()
    time.sleep(1)
    standby.send_signal(signal.SIGSTOP)
    for node in cluster.storage_nodes:
        node.resume_process()
    wait_until(lambda: host_node.get_field("admins", "/v1/groups/match") == [standby_node.peer_id], "the takeover", 15)
    standby.kill()
    time.sleep(1)
    require(host_node.peer_id in standby_node.get_cursors("match"), "the standby has removed the host before its crash")
    print(start_standby(standby_node).stdout.readline())
    assert host_node.peer_id not in standby_node.get_cursors("match")
