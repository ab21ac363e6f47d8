"""A restarted cluster serves without one storage host, and replaces a dead primary within a second."""

import time
from concurrent.futures import ThreadPoolExecutor

from harness import Stream, encode_payload

GROUPS = [f"group-{index}" for index in range(100)]


def start_in_turn(nodes, interval_s):
    for node in nodes:
        node.start_process()
        time.sleep(interval_s)


def test_failover_proceeds_while_members_return(start_cluster):
    """All nodes are killed, and one storage node stays down. The members start 1 s apart."""
    cluster = start_cluster(5, 25, init_arguments=["--shards=16"], is_in_memory=True)
    sender, *members = cluster.member_nodes
    Stream(sender, 0.02).run_pipeline({"op": "create", "group": group, "members": []} for group in GROUPS)
    cluster.kill_nodes(cluster.nodes)
    cluster.start_nodes([*cluster.storage_nodes[1:], sender])
    start_time, stream, blocked_groups, counts = time.monotonic(), Stream(sender, 0.02), set(GROUPS), []
    with ThreadPoolExecutor() as executor:
        executor.submit(start_in_turn, members, 1)
        while blocked_groups and time.monotonic() < start_time + 60:
            send = {"op": "send", "payload": encode_payload("message"), "timeout_ms": 1000}
            answers = stream.run_batch(send | {"group": group, "id": group} for group in blocked_groups)
            blocked_groups -= {answer["id"] for answer in answers if answer["type"] == "result"}
            counts.append(len(blocked_groups))
            time.sleep(0.1)
        duration_s = time.monotonic() - start_time
    assert duration_s < 8, f"{counts[len(counts) // 2]} of {len(GROUPS)} groups took no send for {duration_s:.1f} s"
