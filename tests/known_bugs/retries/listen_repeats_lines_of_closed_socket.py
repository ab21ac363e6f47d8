"""`listen` does not acknowledge a line that the reader of its socket has read just before closing it.

`listen` is paused, so that it cannot poll the socket between the read and the close. With --control, the output is a pipe.
"""

import os
import select
import signal
import socket

from support import IS_CONTROL, Cluster, run_check, start_process


def detect_bug() -> bool:
    with Cluster() as cluster:
        node = cluster.nodes[0]
        node.create_group("room", [node])
        node.send_message("room")
        node.run_command("listen", "--count=1", check=True)
        node.send_message("room", "second")
        reader, writer = os.pipe() if IS_CONTROL else (end.detach() for end in socket.socketpair())
        process = start_process(node.build_command("listen"), stdout=writer)
        os.close(writer)
        assert select.select([reader], [], [], 20)[0]
        process.send_signal(signal.SIGSTOP)
        os.waitpid(process.pid, os.WUNTRACED)
        assert os.read(reader, 65536).endswith(b"second\n")
        os.close(reader)
        process.send_signal(signal.SIGCONT)
        process.terminate()
        process.wait(30)
        cursor = node.get_cursors("room")[node.peer_id]
        print(f"expected the cursor 2, got {cursor}")
        return bool(cursor != 2)


run_check(detect_bug)
