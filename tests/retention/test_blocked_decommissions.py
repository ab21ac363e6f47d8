"""On a full disk whose overdraft a returned peer has taken, the decommission of a long-absent peer waits for space."""

import time
from pathlib import Path

import pytest

from harness import Stream, encode_payload, poll_until, require, wait_until

GROUPS = [f"room-{index}" for index in range(5000)]


def count_archived_recipients(node):
    return sum(value for name, value in node.get_metrics().items() if "archived_recipients" in name)


def count_written_bytes(node):
    return int(Path(f"/proc/{node.process.pid}/io").read_text().split("wchar:")[1].split()[0])


@pytest.fixture
def cluster(start_cluster):
    """`absentee` has created the groups. Both members were archived, the disk has filled, and one has returned."""
    cluster = start_cluster(1, 2, init_arguments=["--replicas=1", "--shards=1", "--retention=4s"], disk_mib=64)
    storage, absentee, returner = cluster.nodes
    returner.stop_process()
    members = [absentee.peer_id, returner.peer_id]
    creation = {"op": "create", "members": members, "history_ms": 3_600_000, "public": True}
    counts = Stream(absentee).run_pipeline(creation | {"group": group} for group in GROUPS)
    require(counts == {"ok": len(GROUPS)}, f"a creation has failed: {counts}")
    storage.create_group("presence", [])
    absentee.stop_process()
    stream, send = Stream(storage), {"op": "send", "payload": encode_payload(b"x" * 2000)}
    stream.run_pipeline(send | {"group": group} for group in GROUPS)
    wait_until(lambda: count_archived_recipients(storage) >= 2 * len(GROUPS), "the members to be archived")
    for _ in range(2):
        while stream.run_pipeline(send | {"group": group} for group in GROUPS)["ok"] > 0:
            pass
        time.sleep(2)
    returner.start()
    time.sleep(2)
    return cluster


def test_expired_peer_is_admitted_again(cluster):
    """The worker has no group."""
    storage, absentee, _ = cluster.nodes
    worker = cluster.add_member(arguments=["--lease", "1s"])
    storage.run_command("peer", "decommission", absentee.peer_id)
    worker.kill_process()
    time.sleep(10)
    worker.start_process()
    assert poll_until(worker.is_ready, 25)


def test_idle_shard_does_not_write_continuously(cluster):
    """`absentee` is the only admin of its groups."""
    storage, absentee, _ = cluster.nodes
    storage.run_command("peer", "decommission", absentee.peer_id)
    time.sleep(10)
    old_byte_count = count_written_bytes(storage)
    time.sleep(5)
    byte_rate = (count_written_bytes(storage) - old_byte_count) / 5
    assert byte_rate < 500_000
