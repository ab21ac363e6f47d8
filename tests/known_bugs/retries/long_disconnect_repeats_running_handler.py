"""A shared worker is disconnected for over 2 s while its handler runs, and another worker gets that handler's message.

The node cannot tell it from a killed worker. With --control, the worker reconnects at once.
"""

import signal

from support import IS_CONTROL, Cluster, Driver, Proxy, run_check


def detect_bug():
    with Cluster() as cluster:
        node = cluster.add_member()
        node.create_group("room", [node])
        proxy = Proxy(node)
        worker, other_worker = Driver("python", node, proxy.address), Driver("python", node)
        worker.call("subscribe", shared=True)
        node.send_message("room")
        assert worker.receive_message(10)
        other_worker.call("subscribe", shared=True)
        if not IS_CONTROL:
            worker.process.send_signal(signal.SIGSTOP)
        proxy.close_connections()
        message = other_worker.receive_message(5)
        worker.process.send_signal(signal.SIGCONT)
        print(f"expected no message for the other worker, got {message}")
        return message is not None


run_check(detect_bug)
