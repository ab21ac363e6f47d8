"""Another request under a used session counter must be refused, also after a restart of the caller's node.

Each session sends to "room" with counter 1. The node restarts, and each session sends to another group with counter 1.
With --control, the node does not restart.
"""

import collections

from support import IS_CONTROL, Cluster, encode_payload, require, run_script

SESSION_COUNT = 24


def main():
    with Cluster(3, 1) as cluster:
        node, tags = cluster.nodes[3], {}
        stream = node.open_stream()
        stream.require_result("create", group="room")
        for group in (f"other-{index}" for index in range(SESSION_COUNT)):
            stream.require_result("create", group=group)
            tags[group] = {"id": stream.require_result("session")["session"], "counter": 1, "floor": 1, "retry": False}
            stream.send_message("room", "first", session=tags[group])
        if not IS_CONTROL:
            node.stop_process()
            node.start_and_wait()
            stream = node.open_stream()
        answers = [
            stream.call_operation("send", group=group, payload=encode_payload("second"), session=tag | {"retry": True})
            for group, tag in tags.items()
        ]
        outcomes = collections.Counter(answer.get("code", "saved") for answer in answers)
        require(outcomes.keys() <= {"saved", "invalid_request", "session_expired"}, f"unexpected answers: {outcomes}")
        return outcomes["saved"] > 0, f"{SESSION_COUNT} refusals", dict(outcomes)


run_script(main)
