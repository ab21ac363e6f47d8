"""`long_absence` repeats only until a later event is acknowledged.

A shard drops a membership of a stopped peer. The peer returns, and gets `long_absence` and a message in each of 40
groups. It acknowledges all those messages. With --control, there are 5 groups.
"""

import time

from support import IS_CONTROL, Cluster, require, run_script, wait_until

GROUP_COUNT = 5 if IS_CONTROL else 40


def list_events(subscription, event_type):
    return [event for event in subscription.events if event["type"] == event_type]


def main():
    with Cluster(3, 1, ["--retention", "2s"]) as cluster:
        sender, member = cluster.nodes[0].open_stream(), cluster.nodes[3]
        member.process.terminate()
        member.process.wait()
        sender.require_result("create", group="dropped", members=[member.peer_id])
        sender.require_result("delete", group="dropped")
        time.sleep(20)
        for index in range(GROUP_COUNT):
            sender.require_result("create", group=f"room-{index}", members=[member.peer_id], retention_ms=3_600_000)
            sender.send_message(f"room-{index}", "payload")
        member.start_process()
        member.wait_ready()
        time.sleep(2)
        first = member.subscribe(on_event=None)
        require(wait_until(lambda: len(list_events(first, "message")) == GROUP_COUNT, 10), "a message is missing")
        require(first.events[0]["type"] == "long_absence", "the first event is no long_absence")
        for message in list_events(first, "message"):
            first.require_result("ack", group=message["group"], sequence=message["sequence"])
        time.sleep(4)
        second = member.subscribe(on_event=None, takeover=True)
        time.sleep(1)
        count = len(list_events(second, "long_absence"))
        return count > 0, "no long_absence in the next subscription", f"{count} long_absence"


run_script(main)
