"""A shared worker subscribes again with `takeover`, which replaces its open subscription, while a handler runs.

Promise C11: nothing repeats when a worker subscribes again. With --control, it closes the first subscription before.
"""

from support import IS_CONTROL, Cluster, Driver, get_driver_commands, run_check


def detect_bug():
    has_repeat = False
    print("expected: no worker gets the running handler's message")
    with Cluster() as cluster:
        # The Rust client's `subscribe_shared` has no `takeover`.
        for language in sorted(set(get_driver_commands()) - {"rust"}):
            node = cluster.add_member()
            node.create_group(language, [node])
            worker, other_worker = Driver(language, node), Driver(language, node)
            worker.call("subscribe", shared=True, takeover=True)
            node.send_message(language)
            assert worker.receive_message(10)
            other_worker.call("subscribe", shared=True)
            if IS_CONTROL:
                worker.call("unsubscribe")
            worker.call("subscribe", shared=True, takeover=True)
            repeats = [bool(driver.receive_message(2)) for driver in (worker, other_worker)]
            print(f"actual, {language}: repeated to the same and the other worker: {repeats}")
            has_repeat |= any(repeats)
    return has_repeat


run_check(detect_bug)
