"""The dashboard's list of the largest backlogs starts with the group whose members are owed the most."""

import pytest


@pytest.mark.known_issue(1807)
def test_backlog_precedes_a_larger_history(start_cluster):
    (node,) = start_cluster(3, 1).member_nodes
    node.create_group("stuck", [node])
    node.save_messages(["stuck"], 10)
    node.create_group("archive", [], history_ms=3_600_000)
    node.save_messages(["archive"], 100)
    assert node.get_json("/v1/groups?sort=backlog&limit=1", role="dashboard")["groups"][0]["name"] == "stuck"
