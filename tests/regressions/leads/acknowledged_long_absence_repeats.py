"""`long_absence` repeats only until the group `long_absence` is acknowledged with sequence 0.

A shard drops a membership of a peer that has no subscriber. Five short subscriptions then each acknowledge the notice,
flush their acks and close. The node is killed after the third.
"""

import time

from support import Cluster, require, run_script, wait_until


def run_subscription(node):
    """Return whether the subscription got `long_absence`."""
    stream = node.subscribe(on_event=None)
    has_notice = wait_until(lambda: any(event["type"] == "long_absence" for event in stream.events), 0.5)
    stream.write_requests([{"op": "ack", "group": "long_absence", "sequence": 0}])
    stream.require_result("flush_acks")
    stream.close()
    time.sleep(1.3)
    return bool(has_notice)


def main():
    with Cluster(3, 1, ["--retention", "2s"]) as cluster:
        sender, member = cluster.nodes[0].open_stream(), cluster.nodes[3]
        sender.require_result("create", group="dropped", members=[member.peer_id])
        sender.require_result("delete", group="dropped")
        time.sleep(20)
        notices = [run_subscription(member) for _ in range(3)]
        member.process.kill()
        member.process.wait()
        member.start_process()
        member.wait_ready()
        notices += [run_subscription(member) for _ in range(2)]
        require(notices[0], "the first subscription got no long_absence")
        return any(notices[1:]), "only the first subscription gets long_absence", f"by subscription: {notices}"


run_script(main)
