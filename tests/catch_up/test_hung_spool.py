"""A member gets its saved messages although the disk of its spool hangs."""

import contextlib
import time

import pytest

from harness import Stream, build_shim, find_delivery_error, set_disk_fault


@pytest.mark.parametrize("fault", ["hung-write", "hung-read"])
def test_member_catches_up_while_its_spool_hangs(start_cluster, fault):
    cluster = start_cluster(3, 2, init_arguments=["--shards=1"], environment=build_shim(), is_in_memory=True)
    sender, member = cluster.member_nodes
    sender.create_group("room", [member])
    with contextlib.closing(Stream(member, 0.3)) as stream:
        stream.require_result("subscribe", credit=0)
        saved = sender.save_messages(["room"], 12_000, 4000, "before")
        set_disk_fault(member, fault)
        saved |= sender.save_messages(["room"], 1000, 4000, "after")

        stream.send_requests({"op": "credit", "credit": 1 << 30})
        events, deadline = [], time.monotonic() + 60
        while time.monotonic() < deadline and len(events) <= len(saved):
            events += stream.receive_items()
    assert find_delivery_error(events, saved) is None
