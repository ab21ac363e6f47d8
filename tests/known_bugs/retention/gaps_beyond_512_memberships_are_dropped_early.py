"""An ended membership is kept for seven of the cluster's periods after its messages have expired.

An offline peer joins a group with a long period 600 times, and misses one message each time. Its node returns as soon as
the messages have expired. It subscribes two periods later, and must get a gap for each.
With --control, it has 500 memberships.
"""

import time

from support import IS_CONTROL, Cluster, encode_payload, require, run_script, wait_until

MEMBERSHIP_COUNT, CLUSTER_PERIOD_S, GROUP_PERIOD_S = 500 if IS_CONTROL else 600, 2, 24


def main():
    with Cluster(3, 1, init_arguments=["--retention", f"{CLUSTER_PERIOD_S}s"]) as cluster:
        admin, member = cluster.nodes[0].open_stream(), cluster.nodes[3]
        member.stop_process()
        admin.require_result("create", group="room", retention_ms=1000 * GROUP_PERIOD_S)
        requests = [
            {"op": "join", "group": "room", "peer": member.peer_id},
            {"op": "send", "group": "room", "payload": encode_payload("saved")},
            {"op": "leave", "group": "room", "peer": member.peer_id},
        ]
        answers = admin.run_pipeline(requests * MEMBERSHIP_COUNT)
        require(all(answer["type"] == "result" for answer in answers), "a join, send or leave failed")

        def get_retained_count():
            return admin.require_result("show", group="room")["retained_message_count"]

        require(wait_until(lambda: get_retained_count() < MEMBERSHIP_COUNT, 45, 0.1), "no message expired")
        expiry_time = time.monotonic()
        require(wait_until(lambda: get_retained_count() == 0, 10, 0.1), "some messages did not expire")
        member.start_and_wait()
        time.sleep(2 * CLUSTER_PERIOD_S)
        subscription = member.subscribe()

        def get_gap_sequences():
            gaps = subscription.list_events("room", "gap")
            return {sequence for gap in gaps for sequence in range(gap["first_sequence"], gap["last_sequence"] + 1)}

        require(wait_until(lambda: MEMBERSHIP_COUNT in get_gap_sequences(), 20), "the last gap did not arrive")
        period_count = (time.monotonic() - expiry_time) / CLUSTER_PERIOD_S
        require(period_count < 6, f"the gaps arrived {period_count:.1f} periods after the expiry")
        gap_count = len(get_gap_sequences())
        notice_count = sum(event["type"] == "long_absence" for event in subscription.events)
        actual = f"gaps for {gap_count} messages and {notice_count} long_absence, {period_count:.1f} periods after the expiry"
        return gap_count < MEMBERSHIP_COUNT, f"gaps for {MEMBERSHIP_COUNT} messages", actual


run_script(main)
