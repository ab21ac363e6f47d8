"""If `ack_durably` times out, it still takes effect."""

import pytest

from harness import TIMEOUT, Driver, get_error, get_result, poll_until, require
from harness.driver import get_release_driver_command

MESSAGE_COUNT = 3


@pytest.mark.parametrize("language", ["python", "typescript", "rust"])
def test_ack_outlasts_its_timeout_and_a_crash_of_the_node(start_cluster, language):
    """The client has read the messages in a page, instead of through a subscription."""
    cluster = start_cluster(3, 1)
    (node,) = cluster.member_nodes
    node.create_group("room", [node])
    node.save_messages(["room"], MESSAGE_COUNT)
    driver = Driver(get_release_driver_command(language), cluster.start_process)
    get_result(driver.start_connect(data_directory=str(node.data_directory), timeout_ms=3000))
    driver.call("messages", group="room")
    node.pause_process()
    error = get_error(driver.start_call("ack_durably", group="room", sequence=MESSAGE_COUNT))
    require(error == ("unknown", "unavailable"), f"expected a timeout, got {error}")
    node.kill_process()
    node.start()
    driver.call("close")
    assert node.get_cursors("room")[node.peer_id] == MESSAGE_COUNT, "close has succeeded without the ack"


@pytest.mark.parametrize("method", ["ack", "ack_durably"])
@pytest.mark.parametrize("language", ["python", "typescript", "rust"])
def test_valid_ack_is_saved_although_invalid_ones_have_waited_with_it(start_cluster, language, method):
    """The client acknowledges unread messages while its node is down."""
    cluster = start_cluster(1, 1, init_arguments=["--replicas=1", "--shards=1"])
    (node,) = cluster.member_nodes
    node.create_group("room", [node])
    node.save_messages(["room"], MESSAGE_COUNT)
    driver = Driver(get_release_driver_command(language), cluster.start_process)
    get_result(driver.start_connect(data_directory=str(node.data_directory), timeout_ms=3000))
    node.stop_process()
    for call in [driver.start_call(method, group="room", sequence=sequence) for sequence in (1, 100, 2, 20)]:
        answer = call.result(TIMEOUT)
        require("result" in answer or answer["error"]["outcome"] == "unknown", f"the ack is refused: {answer}")
    node.start()
    assert poll_until(lambda: node.get_cursors("room")[node.peer_id] == 2, TIMEOUT), "the valid ack is lost"
    assert get_error(driver.start_call("close")) == ("refused", "invalid_request")


@pytest.mark.parametrize("language", ["python", "typescript", "rust"])
def test_refused_acks_do_not_acknowledge_later_messages(start_cluster, language):
    """The client reads no message, and acknowledges each sequence up to far beyond the last."""
    highest_sequence = 5000
    cluster = start_cluster(1, 1, init_arguments=["--replicas=1", "--shards=1"])
    (node,) = cluster.member_nodes
    node.create_group("room", [node])
    node.save_messages(["room"], MESSAGE_COUNT)
    driver = Driver(get_release_driver_command(language), cluster.start_process)
    get_result(driver.start_connect(data_directory=str(node.data_directory)))
    # A single batch of acks follows the restart.
    node.stop_process()
    for call in [driver.start_call("ack", group="room", sequence=index + 1) for index in range(highest_sequence)]:
        get_result(call)
    node.start()
    # The node refuses this ack no earlier than the batch.
    refusal = get_error(driver.start_call("ack_durably", group="room", sequence=highest_sequence))
    require(refusal == ("refused", "invalid_request"), f"expected a refusal, got {refusal}")
    node.save_messages(["room"], 10)
    assert get_error(driver.start_call("close")) == ("refused", "invalid_request")
    assert node.get_cursors("room")[node.peer_id] == MESSAGE_COUNT
