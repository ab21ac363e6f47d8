"""`secret reload` moves a running node to the successor whose secret it has."""

import secrets

from harness import require


def test_leftover_accepted_secret_blocks_no_successor(start_cluster):
    """The file of a refused step 1 of a rotation is still there."""
    cluster = start_cluster(2)
    node, accepted_file = cluster.nodes[0], cluster.secret_file.with_name(cluster.secret_file.name + ".accepted")
    node.force_recovery()
    cluster.wait_until_settled()
    accepted_file.touch(0o600)
    accepted_file.write_text(secrets.token_hex(32))
    require(node.try_command("secret", "reload")[0] == 3, "the secret without a prefix is accepted")
    running_nodes, cluster.nodes = cluster.nodes, []
    node.create_successor_secret()
    cluster.nodes = running_nodes
    exit_code, output = node.try_command("secret", "reload")
    assert exit_code == 0, output
