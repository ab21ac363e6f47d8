"""Another request under a used session counter never gets the first one's answer, and takes effect at most once."""

import os
import signal

import pytest

from harness import Stream, encode_payload

SESSION_COUNT = 24


def test_reused_counter_is_refused_or_takes_effect_once_after_restart_of_its_node(start_cluster):
    """Each session sends to "room" with the counter 1, and after the restart to another group with the same counter."""
    (node,) = start_cluster(3, 1).member_nodes
    stream, tags = Stream(node), {}
    stream.require_result("create", group="room")
    for group in (f"other-{index}" for index in range(SESSION_COUNT)):
        stream.require_result("create", group=group)
        tags[group] = {"id": stream.require_result("session")["session"], "counter": 1, "floor": 1, "retry": False}
        stream.save_message("room", "first", session=tags[group])

    def reuse_counters():
        stream, payload = Stream(node), encode_payload("second")
        return [
            stream.call_operation("send", group=group, payload=payload, session=tag | {"retry": True})
            for group, tag in tags.items()
        ]

    assert {answer.get("code") for answer in reuse_counters()} == {"invalid_request"}
    for _ in range(2):
        node.stop_process(signal.SIGKILL)
        node.start()
        for group, answer in zip(tags, reuse_counters(), strict=True):
            last_sequence = node.get_json(f"/v1/groups/{group}")["last_sequence"]
            assert (answer.get("code", answer.get("sequence")), last_sequence) in [("invalid_request", 0), (1, 1)]
    assert node.get_json("/v1/groups/room")["last_sequence"] == SESSION_COUNT


def assert_reused_counters_are_refused(start_cluster, signals):
    """Restarts the node with each of `signals` between the two uses of the counters."""
    (node,) = start_cluster(3, 1).member_nodes
    stream, tags = Stream(node), {}
    stream.require_result("create", group="room")
    for group in (f"other-{index}" for index in range(SESSION_COUNT)):
        stream.require_result("create", group=group)
        tags[group] = {"id": stream.require_result("session")["session"], "counter": 1, "floor": 1, "retry": False}
        stream.save_message("room", "first", session=tags[group])
    for signal_number in signals:
        node.stop_process(signal_number)
        node.start()
    stream = Stream(node)
    answers = [
        stream.call_operation("send", group=group, payload=encode_payload("second"), session=tag | {"retry": True})
        for group, tag in tags.items()
    ]
    assert [answer for answer in answers if answer["type"] == "result"] == []
    retries = [stream.save_message("room", "first", session=tag | {"retry": True}) for tag in tags.values()]
    assert retries == list(range(1, SESSION_COUNT + 1))


@pytest.mark.parametrize("second_signal", [signal.SIGTERM, signal.SIGKILL])
def test_reused_counter_is_refused_for_another_shard_after_orderly_restart_of_its_node(start_cluster, second_signal):
    assert_reused_counters_are_refused(start_cluster, [signal.SIGTERM, second_signal])


@pytest.mark.known_issue(522)
def test_reused_counter_is_refused_for_another_shard_after_crash_of_its_node(start_cluster):
    assert_reused_counters_are_refused(start_cluster, [signal.SIGKILL])


def test_stop_succeeds_although_the_write_of_the_counters_hangs(start_cluster):
    (node,) = start_cluster(1, 1, init_arguments=["--replicas=1"]).member_nodes
    stream = Stream(node)
    tag = {"id": stream.require_result("session")["session"], "counter": 1, "floor": 1, "retry": False}
    stream.require_result("create", group="room", session=tag)
    # Opening a FIFO without a reader blocks.
    os.mkfifo(node.data_directory / "session.counters")
    assert node.stop_process() == 0
