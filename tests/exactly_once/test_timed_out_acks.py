"""If `ack_durably` times out, it still takes effect."""

import pytest

from harness import Driver, get_error, get_result, require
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
