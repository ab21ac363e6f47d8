"""The idempotency key of a saved send decides its retry, whatever the retry's session says."""

from collections.abc import Callable
from typing import Any

import pytest

from harness import Cluster, Stream, require
from harness.messages import encode_payload


@pytest.mark.parametrize(("floor", "session_code"), [(1, "superseded"), (4, "session_expired")])
def test_keyed_retry_behind_a_later_send_returns_the_first_sequence(
    start_cluster: Callable[..., Cluster], floor: int, session_code: str
) -> None:
    [node] = start_cluster(3, 1).member_nodes
    node.create_group("room", [node])
    stream = Stream(node)
    session_id = stream.require_result("session")["session"]

    def send_message(counter: int, key: str, floor: int = 1, is_retry: bool = False) -> Any:
        session = {"id": session_id, "counter": counter, "floor": floor, "retry": is_retry}
        fields = {"group": "room", "payload": encode_payload("text"), "idempotency_key": key, "session": session}
        answer = stream.call_operation("send", **fields)
        return answer.get("sequence", answer.get("code"))

    require([send_message(1, "saved"), send_message(4, "later", floor)] == [1, 2], "a send has failed")
    assert [send_message(2, "saved", is_retry=True) for _ in range(2)] == [1, 1]
    assert send_message(3, "unsaved", is_retry=True) == session_code
    assert node.get_json("/v1/groups/room")["last_sequence"] == 2
