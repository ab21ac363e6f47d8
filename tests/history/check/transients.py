"""Checks that a transient message reaches only members, at most once, and in its sender's order."""

from .model import Group


def check_transients(group: Group) -> None:
    sends = {call["message_id"]: call for call in group.calls if call["op"] == "send_transient"}
    for send in sends.values():
        states = [state for state in group.list_states(send) if state.is_live]
        is_allowed = any(send["peer"] in (*state.members, state.admin) for state in states)
        if send["outcome"] == "ok" and send["end"] < group.uncertain_time and not is_allowed:
            group.report_violation("send of a non-member", send)
    deliveries: set[tuple[str, int]] = set()
    last_message_ids: dict[tuple[str, str], int] = {}
    for event in group.run.transient_events[group.name]:
        peer, message_id = event["peer"], event["message_id"]
        if message_id not in sends:
            group.report_violation("message that nobody sent", event)
            continue
        send = sends[message_id]
        end = min(event["time"], send["end"]) if send["outcome"] == "ok" else event["time"]
        is_member = any(peer in state.members for state in group.list_states_between(send["time"], end))
        problems = {
            "refused send was delivered": send["outcome"] == "refused",
            "wrong sender or key": event["sender"] != send["peer"],
            "repeated transient message": (peer, message_id) in deliveries,
            # The workers of a shared subscription report their events independently.
            "reordered transient message": message_id < last_message_ids.get((peer, send["peer"]), 0)
            and not event["is_shared"],
            "event outside a membership": not is_member and end < group.uncertain_time,
        }
        for rule in [rule for rule, is_broken in problems.items() if is_broken]:
            group.report_violation(rule, f"{event} of {send}")
        deliveries.add((peer, message_id))
        last_message_ids[peer, send["peer"]] = message_id
