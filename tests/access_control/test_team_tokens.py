"""A team token has its rights, and no others, also on a node that is cut off."""

import time
from concurrent.futures import ThreadPoolExecutor

from harness import heal_network, partition_nodes

GROUP = "team-room"


def create_admin_token(operator, node):
    token = operator.run_command("token", "create", "--prefix", "team-", "--rights", "admin")
    (node.data_directory / "team.token").write_text(token)
    return token


def test_revoked_token_has_no_effect_through_a_node_that_was_cut_off(start_cluster):
    cluster = start_cluster(3, 2)
    operator, node = cluster.member_nodes
    token = create_admin_token(operator, node)
    operator.create_group(GROUP, [operator])
    saved = operator.save_messages([GROUP], 10)
    node.get_json(f"/v1/groups/{GROUP}", role="team")

    partition_nodes([node], [other for other in cluster.nodes if other is not node])
    operator.run_command("token", "revoke", token)
    time.sleep(5.5)
    with ThreadPoolExecutor() as executor:
        answer = executor.submit(node.send_http, "POST", f"/v1/groups/{GROUP}/purge", role="team")
        time.sleep(1)
        heal_network()

    assert operator.get_json(f"/v1/groups/{GROUP}")["retained_message_count"] == len(saved), answer.result()


def test_purge_with_a_team_token_keeps_idempotency_keys(start_cluster):
    admin, sender = start_cluster(3, 2).member_nodes
    create_admin_token(admin, admin)
    group_body = {"members": [sender.peer_id]}
    admin.call_route("PUT", f"/v1/groups/{GROUP}", group_body, role="team")
    sender.save_message(GROUP, "charge 100", idempotency_key="order-1")
    admin.call_route("DELETE", f"/v1/groups/{GROUP}", role="team")
    admin.call_route("PUT", f"/v1/groups/{GROUP}", group_body, role="team")

    admin.call_route("POST", f"/v1/groups/{GROUP}/purge", role="team")

    _, answer = sender.send_message(GROUP, "charge 100", "order-1")
    assert answer.get("code") == "idempotency_conflict", answer


def test_node_that_is_cut_off_does_not_call_a_new_token_wrong(start_cluster):
    cluster = start_cluster(3, 1)
    (node,) = cluster.member_nodes
    partition_nodes([node], cluster.storage_nodes)
    create_admin_token(cluster.nodes[0], node)
    status, body = node.send_http("GET", "/v1/status", role="team")
    assert (status, body["code"]) == (503, "unavailable")
