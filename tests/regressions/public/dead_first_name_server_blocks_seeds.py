"""A node must reach its seeds by name while the first of two name servers is down. `--control` keeps both up."""

from support import IS_CONTROL, Cluster, NameServer, place_on_machine, print_line, run_script, run_shell, wait_until


def main():
    records = {}
    with Cluster(3, configure_node=place_on_machine) as cluster:
        run_shell("ip address add 10.7.0.253/24 dev bridge0")
        first_server, _ = NameServer("10.7.0.253", records), NameServer("10.7.0.254", records)
        records.update({f"{node.name}.listcast.test": node.machine.ip for node in cluster.nodes})
        seeds = [f"{name}:7400" for name in records]
        joining_node, restarted_node = (cluster.add_node(is_started=False, is_storage=False) for _ in range(2))
        records["own.listcast.test"] = restarted_node.machine.ip
        for node in joining_node, restarted_node:
            node.machine.replace_file("/etc/resolv.conf", "nameserver 10.7.0.253\nnameserver 10.7.0.254\n")
            node.seeds = seeds
        restarted_node.arguments = ["--advertise", "own.listcast.test:7400"]
        restarted_node.start_process()
        restarted_node.wait_until_ready()

        first_server.is_silent = not IS_CONTROL
        print_line("getent:", joining_node.machine.run_shell("getent ahostsv4 node-0.listcast.test").splitlines()[0])
        joining_node.start_process()
        restarted_node.stop_process()
        exit_codes = []

        def restart_after_exit():
            if not restarted_node.is_running():
                exit_codes.append(restarted_node.process.returncode)
                restarted_node.start_process()
            return restarted_node.is_ready() and joining_node.is_ready()

        wait_until(restart_after_exit, 60, 0.5)
        for node in joining_node, restarted_node:
            print_line(node.name, *[line for line in node.log_file.read_text().splitlines() if "resolve" in line][-1:])
        states = joining_node.is_ready(), restarted_node.is_ready()
        return (
            "a new node and a restarted one with `--advertise NAME` are ready within 60 s",
            f"new node ready: {states[0]}; restarted node ready: {states[1]}, after exits with {exit_codes[1:]}",
            not all(states),
        )


run_script(main)
