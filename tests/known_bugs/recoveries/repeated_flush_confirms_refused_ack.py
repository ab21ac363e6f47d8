"""The retry of a `flush_acks` that ended as unknown confirms a refused ack. `--control` omits the pause of the storage nodes."""

import signal
import time

from support import IS_CONTROL, Cluster, Stream, print_line, run_script


def call_operation(stream, op, **fields):
    stream.send_requests({"op": op, "id": 1, **fields})
    while not (items := stream.receive_items()):
        pass
    print_line(op, items[0])
    return items[0]


def main():
    with Cluster(3, 1) as cluster:
        admin, (member,) = cluster.storage_nodes[0], cluster.member_nodes
        admin.create_group("room", [member])
        admin.send_messages(["room"], 1)
        stream = Stream(member, 20)
        for node in [] if IS_CONTROL else cluster.storage_nodes:
            node.process.send_signal(signal.SIGSTOP)
        call_operation(stream, "send", group="room", payload="", timeout_ms=4000)
        call_operation(stream, "ack", group="room", sequence=1, timeout_ms=2000)
        for node in cluster.storage_nodes:
            node.process.send_signal(signal.SIGCONT)
        time.sleep(3)
        is_confirmed = any(call_operation(stream, "flush_acks")["type"] == "result" for _ in range(2))
        pending = admin.get_json("/v1/groups/room/receipts/1?wait_ms=3000")["pending"]
        return (
            "no flush confirms an unsaved ack",
            f"confirmed: {is_confirmed}, pending: {pending}",
            is_confirmed and bool(pending),
        )


run_script(main)
