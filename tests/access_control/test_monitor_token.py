"""`monitor.token` shows no memberships."""

import pytest

from harness import require


@pytest.mark.known_issue(625)
def test_monitor_token_reads_no_member_list_and_starts_no_trace(start_cluster):
    sender, member, other_node = start_cluster(3).nodes
    sender.create_group("room", [member])
    sender.save_message("room")
    routes = ("members", "trace")
    statuses = [other_node.send_http("GET", f"/v1/groups/room/{route}", role="monitor")[0] for route in routes]
    require(set(statuses) <= {200, 403}, f"unexpected statuses: {statuses}")
    assert statuses == [403, 403]
