"""No request of a revoked token takes effect through a node that was cut off."""

import contextlib
import time

import pytest

from harness import Stream, Subscription, encode_payload, heal_network, partition_nodes, poll_until

GROUP = "team-room"


def call_with_revoked_token(cluster, op, has_id=True, **fields):
    """Calls `op` 5.5 s after the revocation. The node is cut off from before that until 0.3 s later."""
    operator, node = cluster.member_nodes
    token = operator.run_command("token", "create", "--prefix", "team-", "--rights", "read,send")
    (node.data_directory / "team.token").write_text(token)
    stream = Stream(node, role="team")
    partition_nodes([node], [other for other in cluster.nodes if other is not node])
    operator.run_command("token", "revoke", token)
    time.sleep(5.5)
    with contextlib.suppress(OSError):
        if has_id:
            stream.start_call(op, group=GROUP, **fields)
        else:
            stream.send_requests({"op": op, "group": GROUP} | fields)
    time.sleep(0.3)
    heal_network()
    return stream


@pytest.mark.parametrize("has_id", [True, False])
def test_revoked_token_acknowledges_nothing(start_cluster, has_id):
    cluster = start_cluster(3, 2)
    operator, node = cluster.member_nodes
    operator.create_group(GROUP, [node])
    operator.save_messages([GROUP], 10)
    with contextlib.closing(call_with_revoked_token(cluster, "ack", has_id, sequence=10)):
        poll_until(lambda: operator.get_cursors(GROUP)[node.peer_id], 8)
    assert operator.get_json(f"/v1/groups/{GROUP}")["retained_message_count"] == 10


def test_revoked_token_sends_no_transient_message(start_cluster):
    cluster = start_cluster(3, 2)
    operator, _ = cluster.member_nodes
    operator.create_group(GROUP, cluster.member_nodes)
    with contextlib.closing(Subscription(operator)) as subscription:
        fields = {"payload": encode_payload("revoked"), "durable": False}
        with contextlib.closing(call_with_revoked_token(cluster, "send", **fields)):
            assert not poll_until(lambda: subscription.list_events("transient"), 5)
