"""A name that is created again reuses no sequence, so a member's cursor hides no saved message."""

import time

from harness import (
    Stream,
    Subscription,
    build_shim,
    encode_payload,
    generate_peer_id,
    poll_until,
    print_line,
    require,
    summarize_events,
)

BLOCKED_READS = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <stdlib.h>
#include <unistd.h>

/* Blocks each read for up to 60 s, while the file $FAULT_FILE exists. */
ssize_t pread64(int descriptor, void *data, size_t count, off64_t offset) {
    ssize_t (*next)(int, void *, size_t, off64_t) = dlsym(RTLD_NEXT, "pread64");
    for (int elapsed_ms = 0; access(getenv("FAULT_FILE"), F_OK) == 0 && elapsed_ms < 60000; elapsed_ms++) usleep(1000);
    return next(descriptor, data, count, offset);
}
"""
# The creation waits for 1.5 periods, and a primary whose read stalls for 5 s hands over its role.
RETENTION_S = 2


def test_creation_that_waits_for_disk_reuses_no_sequence(start_cluster, tmp_path):
    """One peer's creation waits for a slow read of the name's row, seven periods after the name's deletion.

    Meanwhile, another peer creates the name, sends and deletes it. The disk is almost empty.
    """

    def create_send_and_delete(members):
        requests = [("create", {"members": members}), ("send", {"payload": encode_payload("second")}), ("delete", {})]
        return [
            second.wait_for_answer(second.start_call(op, group="room", timeout_ms=2000, **fields), 3)
            for op, fields in requests
        ]

    fault_file = tmp_path / "fault"
    cluster = start_cluster(
        3,
        3,
        init_arguments=["--shards", "1", "--retention", f"{RETENTION_S}s"],
        environment=build_shim(BLOCKED_READS) | {"FAULT_FILE": str(fault_file)},
    )
    first, second, member = Stream(cluster.nodes[3], 0.01), Stream(cluster.nodes[4], 0.01), cluster.nodes[5]
    subscription = Subscription(member)
    create_send_and_delete([])
    deletion_time = time.monotonic()
    # The backlog makes the storage write the name's row to a segment.
    second.require_result("create", group="backlog", members=[generate_peer_id()], retention_ms=3_600_000)
    second.run_pipeline([{"op": "send", "group": "backlog", "payload": encode_payload("x" * 4000)}] * 10_000, 200)
    time.sleep(max(0, deletion_time + 6.5 * RETENTION_S - time.monotonic()))
    fault_file.touch()
    creation_id = first.start_call("create", group="room", members=[member.peer_id], timeout_ms=50_000)
    answer = first.wait_for_answer(creation_id, 1.5 * RETENTION_S)
    require(answer.get("code") == "no_answer", f"the first creation did not wait for the disk: {answer}")
    print_line("second peer:", create_send_and_delete([member.peer_id]))
    poll_until(lambda: subscription.list_events("left_confirmed", "room"), 3)
    cursor = max((event["sequence"] for event in subscription.list_events("message", "room")), default=0)
    subscription.close()
    fault_file.unlink()
    print_line("first peer:", first.wait_for_answer(creation_id))
    time.sleep(1)
    first.call_operation("create", group="room", members=[member.peer_id])
    sequence = first.save_message("room", "first")
    subscription = Subscription(member, cursors={"room": cursor}, takeover=True)
    is_delivered = poll_until(
        lambda: sequence in [event["sequence"] for event in subscription.list_events("message", "room")], 3
    )
    assert is_delivered, f"the cursor {cursor} hides the message {sequence}: {summarize_events(subscription.events)}"
