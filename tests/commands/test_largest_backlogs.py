"""The dashboard's list of the largest backlogs starts with the group whose members are owed the most."""

import re

from harness import REPOSITORY


def test_backlog_precedes_a_larger_history(start_cluster):
    (node,) = start_cluster(3, 1).member_nodes
    node.create_group("stuck", [node])
    node.save_messages(["stuck"], 10)
    node.create_group("archive", [], history_ms=3_600_000)
    node.save_messages(["archive"], 100)
    node.create_group("state", [], compact=True)
    for index in range(30):
        node.call_route("POST", f"/v1/groups/state/messages?key={index}", "x" * 100)
    page = (REPOSITORY / "crates/api/dashboard/index.html").read_text()
    [dashboard_order] = re.findall(r'data-sort="(\w+)">Largest backlogs', page)
    for order, expected in {
        dashboard_order: ["stuck", "archive", "state"],
        "backlog": ["archive", "state", "stuck"],
    }.items():
        groups = node.get_json(f"/v1/groups?sort={order}", role="dashboard")["groups"]
        assert [group["name"] for group in groups] == expected
