"""Commands refuse incomplete arguments with the exit code 2, and wait for a node that has yet to start."""

import subprocess
import time

GROUP = "room"


def test_incomplete_arguments_exit_with_2(start_cluster):
    node = start_cluster(2).nodes[0]
    group_commands = [("group", "update", GROUP), ("group", "join", GROUP, "--history", "1d")]
    for arguments in [*group_commands, ("namespace", "update", "team/")]:
        exit_code, output = node.try_command(*arguments)
        assert exit_code == 2, output


def test_command_waits_for_a_node_with_a_replaced_disk(start_cluster):
    cluster = start_cluster(3, 1)
    (member,) = cluster.member_nodes
    member.create_group(GROUP, [member])
    member.stop_process()
    member.erase_disk()
    command = member.build_command("send", GROUP, "payload", "--timeout=30s")
    process = cluster.start_process(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
    time.sleep(4)
    member.start()
    output, _ = process.communicate(timeout=60)
    assert process.returncode == 0, output
