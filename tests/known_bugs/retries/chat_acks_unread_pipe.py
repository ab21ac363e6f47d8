"""The chat example acknowledges the lines that stay unread in its pipe, as with `chat | less` or a stalled `ssh`.

The reader takes one line and exits after 3 s. With --control, it reads all lines.
"""

import subprocess
import time

from support import IS_CONTROL, SOURCE_DIRECTORY, Cluster, run_check, start_process


def detect_bug() -> bool:
    with Cluster(3) as cluster:
        sender, node = cluster.nodes[:2]
        sender.create_group("room", [node])
        command = ["node", SOURCE_DIRECTORY / "examples/chat/dist/chat.js", node.data_directory, "room", "alice"]
        sender.run_command("send", "room", "--lines", input="message-\n" * 20, check=True)
        output = b""
        for is_reading in (IS_CONTROL, True):
            chat = start_process(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0)
            output += b"" if is_reading else chat.stdout.readline()
            time.sleep(3)
            if not is_reading:
                chat.stdout.close()
            chat.stdin.close()
            output += chat.stdout.read() if is_reading else b""
            chat.wait(20)
        print(f"expected 20 read messages, got {output.count(b'message-')}")
        return output.count(b"message-") < 20


run_check(detect_bug)
