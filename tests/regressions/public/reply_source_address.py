"""A node on 0.0.0.0 must send from its advertised address, although its route prefers a source address to which the
other peers have no route. `--control` binds the advertised address.
"""

from support import IS_CONTROL, Cluster, Node, place_on_machine, run_script, wait_until


def main() -> tuple[str, str, bool]:
    def configure_node(node: Node) -> None:
        place_on_machine(node)
        node.seeds, node.arguments = ["10.7.0.1:7400"], ["--advertise", node.address]
        node.address = node.address if IS_CONTROL else "0.0.0.0:7400"
        if node.index == 0:
            node.machine.run_shell(
                "ip address add 192.168.77.1/32 dev eth0; ip route replace 10.7.0.0/24 dev eth0 src 192.168.77.1"
            )

    with Cluster(1, configure_node=configure_node) as cluster:
        node = cluster.add_node(is_started=False)
        node.start_process()
        is_ready = bool(wait_until(node.is_ready, 30))
        return "a second node joins within 30 s", f"it is ready: {is_ready}", not is_ready


run_script(main)
