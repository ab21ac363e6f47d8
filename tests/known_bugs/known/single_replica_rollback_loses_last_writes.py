"""With `--replicas 1`, a node's disk goes back to an image that lacks only the writes that the controllers have not
recorded. No saved message may vanish without notice, and no sequence may be assigned twice.

That interval normally lasts about 10 ms. A partition during the last three sends makes the test deterministic.
With --control, the node starts with its current disk.
"""

import signal
import time

from support import (
    IS_CONTROL,
    Cluster,
    end_partition,
    get_messages,
    require,
    run_script,
    start_partition,
    summarize_events,
    wait_until,
)

EXPECTED = "each saved message or a gap, and no reused sequence; or a shard that refuses"


def main():
    with Cluster(3, 1, ["--replicas", "1"]) as cluster:
        member = cluster.member_nodes[0]
        member.create_group("room", [member, *cluster.storage_nodes])
        primary = cluster.find_primary(member, "room")
        time.sleep(1)
        primary.save_image()
        start_partition([primary])
        old_answers = {
            payload: primary.send_message("room", payload, timeout_ms=1000)
            for payload in (b"old-0", b"old-1", b"old-2")
        }
        primary.stop_process(signal.SIGKILL)
        end_partition()
        saved = {payload: body["sequence"] for payload, (status, body) in old_answers.items() if status == 200}
        if not saved:
            require(
                all(body.get("outcome") == "unknown" for _, body in old_answers.values()), f"cannot send: {old_answers}"
            )
            return EXPECTED, "no send is acknowledged without the controllers", False
        if not IS_CONTROL:
            primary.restore_image()
        primary.start_process()
        answers = []
        wait_until(
            lambda: answers.append(member.send_message("room", b"new", "new", 3000)) or answers[-1][0] == 200, 30, 0.5
        )
        if answers[-1][0] != 200:
            require(not IS_CONTROL and cluster.get_status()["unavailable_shard_count"], f"cannot send: {answers[-1]}")
            return EXPECTED, f"the shard refuses to serve: {answers[-1]}", False
        events = member.receive_events(lambda events: b"new" in get_messages(events).values(), 15)
        is_missing = not saved.keys() <= set(get_messages(events).values())
        has_gap = any(event["type"] == "gap" for event in events)
        new_sequence = answers[-1][1]["sequence"]
        return (
            EXPECTED,
            f"saved {saved}; the next send got {new_sequence}; the member got {summarize_events(events)}",
            new_sequence <= max(saved.values()) or (is_missing and not has_gap),
        )


run_script(main)
