"""A gap has the reason `purged` only if a purge dropped its messages.

While a member is offline, message 1 is purged, message 2 expires, and message 3 is purged.
With --control, there is no second purge, and message 3 is not sent.
"""

from support import IS_CONTROL, Cluster, describe_events, require, run_script, wait_until


def main():
    with Cluster(3, 1) as cluster:
        admin, member = cluster.nodes[0].open_stream(), cluster.nodes[3]
        member.stop_process()
        admin.require_result("create", group="room", members=[member.peer_id], retention_ms=4000)
        admin.send_message("room", "purged")
        admin.require_result("purge", group="room")
        expired_sequence = last_sequence = admin.send_message("room", "expired")
        has_expired = wait_until(
            lambda: admin.require_result("show", group="room")["retained_message_count"] == 0, 20, 0.2
        )
        require(has_expired, "message 2 did not expire")
        if not IS_CONTROL:
            last_sequence = admin.send_message("room", "purged")
            admin.require_result("purge", group="room")
        member.start_and_wait()
        subscription = member.subscribe()
        is_complete = wait_until(
            lambda: any(gap["last_sequence"] == last_sequence for gap in subscription.list_events("room", "gap")), 15
        )
        require(is_complete, f"the member got no gap up to sequence {last_sequence}")
        gaps = subscription.list_events("room", "gap")
        reasons = [gap["reason"] for gap in gaps if gap["first_sequence"] <= expired_sequence <= gap["last_sequence"]]
        return (
            reasons != ["expired"],
            f"the gap of sequence {expired_sequence} has the reason expired",
            describe_events(gaps),
        )


run_script(main)
