"""A null in a PATCH has the meaning that it has in the answers."""

from harness import require


def test_null_turns_the_peer_expiry_off_and_cannot_remove_a_site(start_cluster):
    (node,) = start_cluster(1, init_arguments=["--replicas=1"]).nodes
    node.run_command("cluster", "settings", "--peer-expiry=1h")
    for update, expected_ms in [({"retention_ms": 60_000}, 3_600_000), ({"peer_expiry_ms": None}, None)]:
        node.call_route("PATCH", "/v1/cluster/settings", update, role="operator")
        assert node.get_json("/v1/cluster/settings")["peer_expiry_ms"] == expected_ms

    for prefix, site, expected_status in [("a", None, 200), ("b", "default", 400)]:
        status, answer = node.send_http("PUT", f"/v1/namespaces/{prefix}", {"site": site}, role="operator")
        require(status == 200, f"the creation has failed: {answer}")
        assert (
            node.send_http("PATCH", f"/v1/namespaces/{prefix}", {"site": None}, role="operator")[0] == expected_status
        )
