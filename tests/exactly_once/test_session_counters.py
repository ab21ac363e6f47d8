"""Another request under a used session counter is refused."""

import collections

import pytest

from harness import Stream, encode_payload, require

SESSION_COUNT = 24


@pytest.mark.known_issue(522)
def test_reused_counter_is_refused_after_restart_of_its_node(start_cluster):
    """Each session sends to "room" with the counter 1, and after the restart to another group with the same counter."""
    (node,) = start_cluster(3, 1).member_nodes
    stream, tags = Stream(node), {}
    stream.require_result("create", group="room")
    for group in (f"other-{index}" for index in range(SESSION_COUNT)):
        stream.require_result("create", group=group)
        tags[group] = {"id": stream.require_result("session")["session"], "counter": 1, "floor": 1, "retry": False}
        stream.save_message("room", "first", session=tags[group])
    node.stop_process()
    node.start()
    stream = Stream(node)
    answers = [
        stream.call_operation("send", group=group, payload=encode_payload("second"), session=tag | {"retry": True})
        for group, tag in tags.items()
    ]
    outcomes = collections.Counter(answer.get("code", "saved") for answer in answers)
    require(outcomes.keys() <= {"saved", "invalid_request", "session_expired"}, f"unexpected answers: {outcomes}")
    assert outcomes["saved"] == 0
