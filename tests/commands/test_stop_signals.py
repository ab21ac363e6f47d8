"""A command that ends early says what has taken effect, and a blocked output does not keep it running."""

import fcntl
import os
import re
import signal
import subprocess
import time

from harness import poll_until, require, wait_until

GROUP = "room"


def start_send(cluster, stdout):
    (member,) = cluster.member_nodes
    member.create_group(GROUP, [member])
    input_file = cluster.directory / "lines"
    input_file.write_text("line\n" * 1_000_000)
    command = member.build_command("send", GROUP, "--lines", "--file", input_file)
    return cluster.start_process(command, stdout=stdout, stderr=subprocess.PIPE, text=True)


def get_last_sequence(cluster):
    return cluster.member_nodes[0].get_json(f"/v1/groups/{GROUP}")["last_sequence"]


def assert_saved_lines_are_named(cluster, process):
    assert process.wait(60) == 4
    assert re.findall(r"lines 1 to (\d+) are saved", process.stderr.read()) == [str(get_last_sequence(cluster))]


def test_interrupted_send_names_the_saved_lines(start_cluster):
    cluster = start_cluster(3, 1)
    process = start_send(cluster, subprocess.DEVNULL)
    wait_until(lambda: get_last_sequence(cluster) > 100, "the first lines")
    process.send_signal(signal.SIGINT)
    assert_saved_lines_are_named(cluster, process)


def test_send_whose_output_is_closed_names_the_saved_lines(start_cluster):
    cluster = start_cluster(3, 1)
    process = start_send(cluster, subprocess.PIPE)
    process.stdout.readline()
    process.stdout.close()
    assert_saved_lines_are_named(cluster, process)


def test_tail_stops_while_its_output_is_blocked(start_cluster):
    cluster = start_cluster(3, 1)
    (member,) = cluster.member_nodes
    member.create_group(GROUP, [member])
    member.run_command("send", GROUP, "--lines", input=f"{'x' * 4000}\n" * 100)
    process = cluster.start_process(member.build_command("tail", GROUP, "--after=0"), stdout=subprocess.PIPE, bufsize=0)
    process.stdout.read(1)
    process.terminate()
    assert process.wait(30) == 0


def test_send_stops_while_its_output_is_blocked(start_cluster):
    """The signal arrives while the lines in flight wait for the node."""
    cluster = start_cluster(3, 1)
    (member,) = cluster.member_nodes
    member.create_group(GROUP, [member])
    read_descriptor, write_descriptor = os.pipe()
    fcntl.fcntl(write_descriptor, fcntl.F_SETPIPE_SZ, 4096)
    command = member.build_command("send", GROUP, "--lines")
    process = cluster.start_process(command, stdin=subprocess.PIPE, stdout=write_descriptor, bufsize=0)
    process.stdin.write(b"line\n")
    require(os.read(read_descriptor, 100), "the first line is not saved")

    member.pause_process()
    process.stdin.write(b"line\n" * 400)
    time.sleep(0.5)
    process.terminate()
    time.sleep(0.5)
    member.resume_process()

    assert poll_until(lambda: process.poll() is not None, 20), "the command still runs 20 s after SIGTERM"
