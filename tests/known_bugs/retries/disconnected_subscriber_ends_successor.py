"""A subscriber that was disconnected during a takeover reconnects first after a restart, and ends its successor.

With --control, it is connected during the takeover.
"""

import signal
import time

from support import IS_CONTROL, Cluster, Driver, Proxy, run_check


def detect_bug() -> bool:
    with Cluster() as cluster:
        node = cluster.add_member()
        node.create_group("room", [node])
        proxy = Proxy(node)
        worker, successor = Driver("python", node, proxy.address), Driver("python", node)
        worker.call("subscribe", shared=True)
        node.send_message("room")
        assert worker.receive_message(10)
        worker.call("unsubscribe")
        if not IS_CONTROL:
            worker.process.send_signal(signal.SIGSTOP)
            proxy.close_connections()
        successor.call("subscribe", takeover=True)
        assert successor.receive_message(10)
        successor.process.send_signal(signal.SIGSTOP)
        node.stop(signal.SIGTERM)
        node.start()
        worker.process.send_signal(signal.SIGCONT)
        worker.call("show", group="room")
        time.sleep(0.5)
        successor.process.send_signal(signal.SIGCONT)
        node.send_message("room")
        answer = successor.start_call("receive", count=1).result(30)
        print(f"expected message 2 for the successor, got {answer}")
        return "error" in answer


run_check(detect_bug)
