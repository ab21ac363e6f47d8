"""`monitor.token` lists no memberships, and `dashboard.token` only reads them."""

from collections.abc import Callable

from harness import Cluster, Stream


def test_memberships_need_the_dashboard_token(start_cluster: Callable[..., Cluster]) -> None:
    sender, member, node = start_cluster(3).nodes
    sender.create_group("room", [member])
    sender.save_message("room")
    paths = ["/room/members", "/room/trace", f"?member={member.peer_id}", f"?%6Dember={member.peer_id}"]
    requests = [("members", {"group": "room"}), ("trace", {"group": "room"}), ("groups", {"member": member.peer_id})]
    for role, expected_status, expected_code in [("monitor", 403, "forbidden"), ("dashboard", 200, None)]:
        stream = Stream(node, role=role)
        assert [node.send_http("GET", f"/v1/groups{path}", role=role)[0] for path in paths] == [expected_status] * 4
        assert [stream.call_operation(op, **fields).get("code") for op, fields in requests] == [expected_code] * 3
        assert [node.send_http("GET", f"/v1/groups{path}", role=role)[0] for path in ("", "/room")] == [200, 200]
        assert node.send_http("GET", "/v1/groups/room/messages", role=role)[0] == 403
        assert node.send_http("POST", "/v1/groups/room/messages", "text", role=role)[0] == 403
        assert stream.call_operation("subscribe")["code"] == "forbidden"
