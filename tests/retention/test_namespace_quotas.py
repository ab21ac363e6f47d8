"""A namespace that has reached its quota stays full."""

import contextlib

from harness import Stream, encode_payload, require

GROUPS = [f"team-{index}" for index in range(32)]


def count_saved_sends(node):
    payload = encode_payload(bytes(3000))
    requests = ({"op": "send", "group": GROUPS[index % len(GROUPS)], "payload": payload} for index in range(3000))
    with contextlib.closing(Stream(node, 15)) as stream:
        return stream.run_pipeline(requests, 16)["ok"]


def test_full_namespace_refuses_sends_after_a_restart_of_the_cluster(start_cluster):
    cluster = start_cluster(3, 1)
    node = cluster.member_nodes[0]
    node.run_command("namespace", "create", "team-", "--max-bytes", "1MiB")
    for group in GROUPS:
        node.create_group(group, [node])
    require(count_saved_sends(node) > 0 and count_saved_sends(node) == 0, "the sends have not filled the namespace")
    cluster.kill_nodes(cluster.storage_nodes)
    cluster.start_nodes(cluster.storage_nodes)
    assert count_saved_sends(node) == 0
