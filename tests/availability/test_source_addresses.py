"""A node that listens on all interfaces sends from its advertised address."""

from harness import Bridge, poll_until


def test_node_joins_founder_whose_route_prefers_unreachable_source_address(start_cluster):
    cluster = start_cluster(network=Bridge(listen_ip="0.0.0.0"))
    founder, node = cluster.create_node(), cluster.create_node()
    for each_node in cluster.nodes:
        each_node.seeds, each_node.arguments = [founder.address], ["--advertise", each_node.address]
    founder.machine.run_shell("""ip address add 192.168.77.1/32 dev eth0
        ip route replace 192.0.2.0/24 dev eth0 src 192.168.77.1""")
    founder.start()
    node.start_process()
    assert poll_until(node.is_ready, 30)
