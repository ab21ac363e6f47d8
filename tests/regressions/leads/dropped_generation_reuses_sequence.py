"""R3, G2: a name that is created again reuses no sequence, so a member's cursor hides no saved message.

One peer's creation waits for a slow read of the name's row, seven cluster periods after the name's deletion. Meanwhile,
another peer creates the name, sends and deletes it. The disk is almost empty. With --control, the period is an hour.
"""

import time

from support import (
    IS_CONTROL,
    Cluster,
    describe_events,
    encode_payload,
    generate_peer_id,
    print_line,
    require,
    run_script,
    wait_until,
)

# The creation waits for 1.5 periods, and a primary whose read stalls for 5 s hands over its role.
RETENTION_S = 2


def main():
    retention = "1h" if IS_CONTROL else f"{RETENTION_S}s"
    with Cluster(3, 3, ["--shards", "1", "--retention", retention], has_read_fault=True) as cluster:
        first, second, member = cluster.nodes[3].open_stream(), cluster.nodes[4].open_stream(), cluster.nodes[5]
        subscription = member.subscribe()

        def create_send_and_delete(members):
            requests = [
                ("create", {"members": members}),
                ("send", {"payload": encode_payload("second")}),
                ("delete", {}),
            ]
            return [
                second.call_operation(op, group="room", wait_s=3, timeout_ms=2000, **fields) for op, fields in requests
            ]

        create_send_and_delete([])
        deletion_time = time.monotonic()
        # The backlog makes the storage write the name's row to a segment.
        second.require_result("create", group="backlog", members=[generate_peer_id()], retention_ms=3_600_000)
        second.run_pipeline(
            ({"op": "send", "group": "backlog", "payload": encode_payload("x" * 4000)} for _ in range(10_000)), 100
        )
        time.sleep(max(0, deletion_time + 6.5 * RETENTION_S - time.monotonic()))
        cluster.set_read_delay(60_000)
        first.write_requests(
            [{"op": "create", "group": "room", "members": [member.peer_id], "id": "create", "timeout_ms": 50_000}]
        )
        time.sleep(1.5 * RETENTION_S)
        require("create" not in first.answers, "the first creation did not wait for the disk")
        print_line("second peer:", create_send_and_delete([member.peer_id]))
        wait_until(lambda: subscription.list_events("room", "left_confirmed"), 3)
        print_line("member:", describe_events(subscription.events))
        cursor = max([0] + [event["sequence"] for event in subscription.list_events("room", "message")])
        subscription.close()
        cluster.set_read_delay(0)
        print_line("first peer:", first.wait_for_answer("create", 60))
        time.sleep(1)
        first.call_operation("create", group="room", members=[member.peer_id])
        sequence = first.send_message("room", "first")
        subscription = member.subscribe(cursors={"room": cursor}, takeover=True)
        is_delivered = wait_until(
            lambda: any(event["sequence"] == sequence for event in subscription.list_events("room", "message")), 3
        )
        return (
            not is_delivered,
            f"the saved message {sequence}, for a subscription with the stored cursor {cursor}",
            describe_events(subscription.events),
        )


run_script(main)
