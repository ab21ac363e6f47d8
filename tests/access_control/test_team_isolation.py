"""A team's token learns no name of another team's groups from a node that they share."""

import contextlib

from harness import Stream


def test_failed_flush_names_no_group_of_another_team(start_cluster):
    cluster = start_cluster(3, 1)
    node = cluster.member_nodes[0]
    node.create_group("billing-secret", [node])
    node.save_message("billing-secret")
    node.assert_delivery({("billing-secret", 1): b"payload"})
    token = node.run_command("token", "create", "--prefix", "chat-", "--rights", "read")
    (node.data_directory / "chat.token").write_text(token)
    with contextlib.closing(Stream(node)) as stream, contextlib.closing(Stream(node, role="chat")) as team_stream:
        for storage_node in cluster.storage_nodes:
            storage_node.pause_process()
        stream.send_requests({"op": "ack", "group": "billing-secret", "sequence": 1})
        assert "billing-secret" in stream.call_operation("flush_acks", timeout_ms=300)["message"]
        assert "billing-secret" not in str(team_stream.call_operation("flush_acks", timeout_ms=300))
