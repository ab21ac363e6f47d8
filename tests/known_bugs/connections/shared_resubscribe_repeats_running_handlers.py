"""A shared worker closes its subscription while a handler runs, and subscribes again on the same client.

Promise C11: a group moves once its worker has acknowledged what it has received, so nothing repeats at a close.
With --control, the worker does not subscribe again.
"""

import time

from support import IS_CONTROL, Cluster, Driver, get_driver_commands, run_check


def is_repeated(cluster, language):
    node = cluster.add_member()
    node.create_group(language, [node])
    node.send_message(language)
    first_worker, second_worker = Driver(language, node), Driver(language, node)
    first_worker.call("subscribe", shared=True)
    message = first_worker.receive_message(10)
    second_worker.call("subscribe", shared=True)
    first_worker.call("unsubscribe")
    if not IS_CONTROL:
        first_worker.call("subscribe", shared=True)
    time.sleep(0.5)
    first_worker.call("ack_message", index=message["index"])
    return second_worker.receive_message(1) is not None


def detect_bug():
    print("expected: the second worker does not get the message")
    with Cluster() as cluster:
        repeats = {language: is_repeated(cluster, language) for language in get_driver_commands()}
    print(f"actual, whether it does: {repeats}")
    return any(repeats.values())


run_check(detect_bug)
