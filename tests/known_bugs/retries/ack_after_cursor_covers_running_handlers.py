"""After a client subscribes again, `ack_message` of one finished handler acknowledges the messages of running ones.

The client reads 1 to 5, subscribes again with the cursor 5, and reads 6. The handlers of 1 and 6 finish, and it is killed.
With --control, only that of 1 does.
"""

import time

from support import IS_CONTROL, Cluster, Driver, get_driver_commands, run_check


def check_language(language, sender, node):
    """Returns whether unprocessed messages were acknowledged."""
    group = language
    sender.create_group(group, [node])
    for _ in range(5):
        sender.send_message(group)
    driver = Driver(language, node)
    driver.call("subscribe")
    messages = [driver.receive_message(10) for _ in range(5)]
    driver.call("unsubscribe")
    driver.call("subscribe", cursors={group: 5})
    sender.send_message(group)
    next_message = driver.receive_message(10)
    driver.call("ack_message", index=messages[0]["index"])
    if not IS_CONTROL:
        driver.call("ack_message", index=next_message["index"])
    time.sleep(2)
    driver.process.kill()
    successor = Driver(language, node)
    successor.call("subscribe", takeover=True)
    sequences = [message["sequence"] for message in iter(lambda: successor.receive_message(1), None)]
    print(f"{language}: expected the successor to get [2, 3, 4, 5, 6], got {sequences}")
    return sequences != [2, 3, 4, 5, 6]


def detect_bug():
    with Cluster(3) as cluster:
        pairs = zip(get_driver_commands(), cluster.nodes)
        return any([check_language(language, cluster.nodes[0], node) for language, node in pairs])


run_check(detect_bug)
