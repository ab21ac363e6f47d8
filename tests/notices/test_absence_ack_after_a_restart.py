"""With `acks_membership_events` off, a `long_absence` that is not processed survives the client's crash."""

import time

import pytest

from harness import Driver, get_result, poll_until, require
from harness.driver import get_release_driver_command


def has_long_absence(events):
    return any(event["type"] == "long_absence" for event in events)


def expire_membership(node, group):
    operator = node.cluster.nodes[0]
    operator.create_group(group, [node])
    node.kill_process()
    require(
        poll_until(lambda: operator.get_field("member_count", f"/v1/groups/{group}") == 0, 30), "no lease has ended"
    )
    node.start()


@pytest.mark.parametrize("language", ["python", "typescript", "rust"])
def test_ack_of_earlier_long_absence_confirms_no_later_one(start_cluster, language):
    """The handler of the first notice ends only after the second outage of the node."""
    cluster = start_cluster(3)
    node = cluster.add_member(arguments=["--lease", "1s"])
    expire_membership(node, "first")
    client = Driver(get_release_driver_command(language), cluster.start_process)
    get_result(client.start_connect(data_directory=str(node.data_directory), acks_membership_events=False))
    client.call("subscribe")
    notice = client.receive_event(20)
    require(notice["type"] == "long_absence", f"expected long_absence, got {notice}")

    expire_membership(node, "second")
    require(poll_until(lambda: node.get_field("has_subscriber"), 20), "the client has not subscribed again")
    time.sleep(1)
    client.call("ack_message", index=notice["index"])
    time.sleep(2)
    client.kill()

    events = node.receive_events(has_long_absence, 8)
    assert has_long_absence(events), f"nobody has read the second long_absence, and it does not repeat: {events}"
