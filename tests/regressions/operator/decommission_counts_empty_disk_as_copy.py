"""`peer decommission` accepts a down peer with a shard's only log, because a replaced disk counts as a copy.

With `--replicas 2`, two nodes crash. One returns with only its `identity.key`. The other is decommissioned while
`status` waits for it, and is started again with its disk intact. `--control` leaves out the decommission.
The member reads until every saved message has arrived, because a forced recovery adds a gap event to each group.
"""

import shutil
import signal
import time

from support import IS_CONTROL, Cluster, get_messages, print_line, require, run_script, wait_until


def run_scenario():
    """Returns None if the random placement has put no shard on both crashed nodes."""
    with Cluster(5, 2, ["--replicas", "2", "--shards", "64"]) as cluster:
        (sender, member), groups = cluster.member_nodes, [f"room-{index}" for index in range(256)]
        for group in groups:
            sender.create_group(group, [member])
        saved = sender.send_messages(groups, 4)
        cluster.wait_until_settled()
        replaced, absent = cluster.storage_nodes[3:]
        cluster.stop_nodes([replaced, absent], signal.SIGKILL)
        identity = (replaced.directory / "identity.key").read_bytes()
        shutil.rmtree(replaced.directory)
        replaced.directory.mkdir(mode=0o700)
        (replaced.directory / "identity.key").write_bytes(identity)
        replaced.start_process()
        replaced.wait_until_ready()
        time.sleep(10)
        status = sender.get_json("/v1/cluster")
        if status["unavailable_shard_count"] == 0:
            received = get_messages(member.receive_events(lambda events: len(get_messages(events)) >= len(saved), 20))
            require(received == saved, "messages are missing, although no shard is unavailable")
            return None
        awaited_ids = [peer["peer_id"] for peer in status["awaited_peers"]]
        require(absent.peer_id in awaited_ids, f"the absent node is not awaited: {status}")
        print_line("status:\n" + sender.run_command("status")[1])
        exit_code = None
        if not IS_CONTROL:
            exit_code, output = sender.run_command("peer", "decommission", absent.peer_id)
            print_line("peer decommission:", exit_code, output)
        absent.start_process()
        wait_until(lambda: absent.is_ready() or not absent.is_running(), 20)
        time.sleep(5)
        for options in [], ["--accept-data-loss"]:
            print_line("cluster recover", *options, *sender.run_command("cluster", "recover", *options, timeout_s=40))
        received = get_messages(member.receive_events(lambda events: saved.keys() <= get_messages(events).keys(), 20))
        missing_count = sum(received.get(key) != payload for key, payload in saved.items())
        print_line("exit code of the decommissioned node:", absent.process.poll())
        return (
            f"the decommission is refused, and 0 of {len(saved)} saved messages are missing",
            f"its exit code is {exit_code}, and {missing_count} are missing",
            exit_code == 0 or missing_count > 0,
        )


def main():
    result = run_scenario() or run_scenario() or run_scenario()
    require(result, "no shard has its two replicas on the two crashed nodes")
    return result


run_script(main)
