"""One handler of a shared worker fails without an ack. The worker closes its subscription and subscribes again every 25 s.

Promises A12 and B7: a closed subscription keeps a group for at most 60 s, and the group then resumes after its last ack.
With --control, the worker subscribes again only once.
"""

import sys
import time
from concurrent.futures import ThreadPoolExecutor

from support import IS_CONTROL, Cluster, Driver, get_driver_commands, run_check

SUBSCRIBE_INTERVAL, ROUND_COUNT = 25, 9 if "--long" in sys.argv else 3


def detect_stall(language, node):
    node.create_group(language, [node])
    worker = Driver(language, node)
    worker.call("subscribe", shared=True)
    node.send_message(language)
    assert worker.receive_message(10)["sequence"] == 1
    start_time = time.monotonic()
    for round_index in range(ROUND_COUNT):
        time.sleep(SUBSCRIBE_INTERVAL if round_index else 0)
        if round_index == 0 or not IS_CONTROL:
            worker.call("unsubscribe")
            worker.call("subscribe", shared=True)
        node.send_message(language)
    message = worker.receive_message(25)
    description = f"message {message['sequence']}" if message else f"none of {ROUND_COUNT + 1} messages"
    print(f"actual, {language}: {description} arrived after {time.monotonic() - start_time:.0f} s")
    return message is None


def detect_bug():
    print("expected: message 1 arrives again within 60 s")
    with Cluster() as cluster, ThreadPoolExecutor() as executor:
        languages = list(get_driver_commands())
        return any(list(executor.map(detect_stall, languages, [cluster.add_member() for _ in languages])))


run_check(detect_bug)
