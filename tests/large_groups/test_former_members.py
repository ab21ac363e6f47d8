"""The archived members and former members of large groups block no call."""

from harness import Stream, build_shim, generate_peer_id, poll_until, require, set_disk_fault

TIMEOUT = {"timeout_ms": 60_000}


def archive_deleted_groups(node, groups, member_count):
    """Creates and deletes `groups` with `member_count` offline members each, and waits until most are archived."""
    members = [generate_peer_id() for _ in range(member_count)]
    for group in groups:
        node.call_route("PUT", f"/v1/groups/{group}?timeout_ms=50000", {"members": members})
        node.call_route("DELETE", f"/v1/groups/{group}?timeout_ms=50000")
    min_count = 0.99 * member_count * len(groups)
    is_archived = poll_until(lambda: node.get_metric("shard_archived_recipients") >= min_count, 200, 1)
    require(is_archived, f"the shard has archived fewer than {min_count} former members")


def test_receipts_of_a_group_with_many_former_members_are_answered(start_cluster):
    """A deleted group of the same name supplies most of the 202,000 former members, which is faster than leaves."""
    (node,) = start_cluster(1, init_arguments=["--shards=1", "--replicas=1"]).nodes
    archive_deleted_groups(node, ["room"], 199_000)
    node.create_group("room", [])

    def generate_visits():
        for _ in range(3000):
            change = {"group": "room", "peer": generate_peer_id()} | TIMEOUT
            yield from ({"op": "join"} | change, {"op": "send", "group": "room", "payload": "aGk="} | TIMEOUT)
            yield {"op": "leave"} | change

    counts = Stream(node).run_pipeline(generate_visits())
    require(set(counts) == {"ok"}, f"calls have failed: {counts}")
    status, answer = node.send_http("GET", "/v1/groups/room/receipts/2000")
    assert (status, len(answer.get("pending", []))) == (200, 1), answer


def test_home_site_is_created_beside_many_former_members(start_cluster):
    (node,) = start_cluster(1, init_arguments=["--shards=1", "--replicas=1"]).nodes
    archive_deleted_groups(node, [f"room-{index}" for index in range(32)], 60_000)
    exit_code, output = node.try_command("namespace", "create", "games-", "--site", "default")
    assert exit_code == 0, output


def test_home_site_is_created_although_its_check_takes_over_8_s(start_cluster):
    """The rows of the former members fill about 150 blocks, and each read takes 100 ms."""
    (node,) = start_cluster(1, init_arguments=["--shards=1", "--replicas=1"], environment=build_shim()).nodes
    archive_deleted_groups(node, ["room"], 60_000)
    node.stop_process()
    node.start()
    require(poll_until(lambda: node.get_metric("storage_checkpoint_total"), 30), "no checkpoint has stored the rows")
    set_disk_fault(node, "slow-read")
    exit_code, output = node.try_command("namespace", "create", "games-", "--site", "default")
    assert exit_code == 0, output


def test_show_names_the_holders_among_many_archived_former_members(start_cluster):
    (node,) = start_cluster(1, init_arguments=["--shards=1", "--replicas=1"]).nodes
    members = [generate_peer_id() for _ in range(5120)]
    node.call_route("PUT", "/v1/groups/room", {"members": members})
    node.save_message("room")
    counts = Stream(node).run_pipeline({"op": "leave", "group": "room", "peer": peer} | TIMEOUT for peer in members)
    require(set(counts) == {"ok"}, f"leaves have failed: {counts}")
    require(poll_until(lambda: node.get_metric("shard_archived_recipients") > 4096, 30), "too few are archived")
    holders = node.get_json("/v1/groups/room")["backlog_holders"]
    assert [holder["peer_id"] for holder in holders] == sorted(members)[:16]
