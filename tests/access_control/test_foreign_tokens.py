"""`token revoke TOKEN` revokes no other token, although the IDs start at 1 in every cluster."""


def test_token_with_another_secret_revokes_nothing(start_cluster):
    (node,) = start_cluster(1, init_arguments=["--replicas=1"]).nodes
    token = node.run_command("token", "create", "--prefix=payments/", "--rights=send").strip()
    exit_code, output = node.try_command("token", "revoke", token[:-64] + "0" * 64)
    assert exit_code == 3 and "another cluster" in output
    assert len(node.get_json("/v1/tokens", role="operator")["tokens"]) == 1
    node.run_command("token", "revoke", token)
    assert node.get_json("/v1/tokens", role="operator")["tokens"] == []
