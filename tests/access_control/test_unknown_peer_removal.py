"""`peer decommission` and `peer revoke` say when no peer has the ID."""

NOTICE = "no live or absent peer had this ID"


def test_removal_of_a_mistyped_id_has_a_notice(start_cluster):
    cluster = start_cluster(3, 1)
    node, (member,) = cluster.storage_nodes[0], cluster.member_nodes
    member.stop_process()
    mistyped_id = member.peer_id[:-1] + ("1" if member.peer_id[-1] == "0" else "0")
    for command in ["decommission", "revoke"]:
        assert NOTICE in node.run_command("peer", command, mistyped_id)
    assert node.run_command("peer", "decommission", member.peer_id).strip() == f"decommissioned {member.peer_id}"
