"""A group leaves a worker once that has acknowledged what it had read."""

import time

from harness import connect_driver, get_result, heal_network, partition_nodes, require

GROUP = "jobs"


def test_valid_ack_moves_shared_group(start_cluster):
    """In a partition of 0.5 s, the node misses the multicast of message 2."""
    cluster = start_cluster(3, 2)
    sender, node = cluster.member_nodes
    sender.create_group(GROUP, [node])
    first, second = connect_driver("python", node), connect_driver("python", node)
    first.call("subscribe", shared=True)
    sender.save_message(GROUP)
    require(first.receive_message(10)["sequence"] == 1, "message 1 has not come")
    second.call("subscribe", shared=True)
    first.call("unsubscribe")
    time.sleep(0.5)

    partition_nodes([node], [other for other in cluster.nodes if other is not node])
    sequence = sender.save_message(GROUP)
    time.sleep(0.25)
    ack = first.start_call("ack_durably", group=GROUP, sequence=sequence)
    time.sleep(0.25)
    heal_network()
    get_result(ack)
    require(sender.get_cursors(GROUP)[node.peer_id] == sequence, "the ack is not saved")

    sender.save_message(GROUP)
    assert second.receive_message(15), "the group has not moved 15 s after its worker's ack was saved"
