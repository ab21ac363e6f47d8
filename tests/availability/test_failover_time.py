"""A shard whose surviving replicas are a write quorum fails over within about a second."""

import time

from harness import generate_peer_id, require
from harness.links import limit_downlinks

LINK_RATE_KBIT = 2000
ADMIN_COUNT = 100_000
MAX_FAILOVER_DURATION_S = 4


def test_failover_of_three_replicas_on_four_hosts_waits_for_no_snapshot(start_cluster):
    """The admins are 1.6 MB of state, whose transfer takes over 6 s at `LINK_RATE_KBIT`."""
    arguments = ["--shards=1", "--replicas=3", "--write-quorum=2"]
    cluster = start_cluster(4, 1, init_arguments=arguments, is_in_memory=True)
    (sender,) = cluster.member_nodes
    admins = [generate_peer_id() for _ in range(ADMIN_COUNT)]
    sender.call_route("PUT", "/v1/groups/large?timeout_ms=50000", {"admins": admins})
    sender.create_group("room", [])
    cluster.wait_until_settled()
    primaries = [node for node in cluster.storage_nodes if node.get_field("primary_shards")]
    require(len(primaries) == 1, f"expected one primary, got {primaries}")
    limit_downlinks(dict.fromkeys(cluster.storage_nodes, LINK_RATE_KBIT))
    primaries[0].kill_process()
    start_time = time.monotonic()
    status, answer = sender.send_message("room", "payload", timeout_ms=2000 * MAX_FAILOVER_DURATION_S)
    duration_s = time.monotonic() - start_time
    assert status == 200, answer
    assert duration_s < MAX_FAILOVER_DURATION_S, f"the send took {duration_s:.1f} s"
