"""Checks the results of reads against the states that can have been current."""

import math
from collections.abc import Callable
from typing import Any

from ..records import Record
from .deliveries import list_ack_times
from .histories import list_history
from .model import Group, Run, State
from .refusals import check_refusal

# The factor by which the retained bytes may exceed `max_bytes`.
MAX_BYTES_MARGIN = 1.3


def check_read(group: Group, call: Record) -> None:
    checks: dict[str, Callable[[Group, Record, Any], None]] = {
        "show": check_summary,
        "members": check_members,
        "messages": check_messages,
        "state": check_state,
        "receipts": check_receipts,
        "unread_counts": check_unread_count,
    }
    if check := checks.get(call["op"]):
        check(group, call, call["value"])


def check_list(run: Run, groups: list[Group], call: Record) -> None:
    if call["outcome"] != "ok":
        return
    arguments, page = call["arguments"], call["value"]
    names, member = [summary["name"] for summary in page["groups"]], arguments.get("member")
    if names != sorted(set(names)) or len(names) > arguments["limit"]:
        run.report_violation("wrong order of a list", str(call))
    for group in groups:
        is_in_page = arguments.get("after", "") < group.name and (
            page["next_after"] is None or group.name <= page["next_after"]
        )
        choices = {
            is_in_page and state.is_live and (not member or member in state.members)
            for state in group.list_states(call)
        }
        if call["end"] < group.uncertain_time and (group.name in names) not in choices:
            group.report_violation("wrong content of a list", call)


def check_summary(group: Group, call: Record, summary: Record) -> None:
    def is_match(state: State) -> bool:
        expected = {
            "member_count": len(state.members) + state.settings["offline_count"],
            "admins": [state.admin],
            "compact": state.settings["compact"],
            "history_ms": state.settings.get("history_ms", 0),
            "max_bytes": state.settings.get("max_bytes"),
            "retention_ms": state.settings.get("retention_ms", summary["retention_ms"]),
        }
        return all(summary[name] == value for name, value in expected.items())

    states = group.list_states(call)
    if not any(state.is_live and is_match(state) for state in states):
        group.report_violation("wrong summary", call)
    # The summary of a later group also counts what its predecessors still owe.
    max_bytes = MAX_BYTES_MARGIN * (summary["max_bytes"] or math.inf)
    if (
        states[-1].first_sequence == 1
        and summary["retained_message_count"] > 1
        and summary["retained_bytes"] > max_bytes
    ):
        group.report_violation("max_bytes exceeded", call)


def check_members(group: Group, call: Record, page: Record) -> None:
    live_states = [state for state in group.list_states(call) if state.is_live]
    choices = [{peer: membership.first_sequence for peer, membership in state.members.items()} for state in live_states]
    if {member["peer_id"]: member["first_sequence"] for member in page["members"]} not in choices:
        group.report_violation("wrong member list", f"expected one of {choices}: {call}")


def check_messages(group: Group, call: Record, page: Record) -> None:
    states, reader = group.list_states(call), call["peer"]
    state = next((state for state in states if state.is_live and reader in (*state.members, state.admin)), None)
    if state is None:
        return group.report_violation("read of a non-member", call)
    sequences = [message["sequence"] for message in page["messages"]]
    first, after = min(sequences, default=math.inf), call["arguments"]["after"]
    before = call["arguments"].get("before", "latest")
    before = math.inf if before == "latest" else before
    if (
        sequences != sorted(set(sequences))
        or first <= after
        or first < page["first_available_sequence"]
        or any(sequence >= before for sequence in sequences)
    ):
        group.report_violation("wrong order of a page", call)
    if first < state.first_sequence:
        group.report_violation("read of a deleted group's message", call)
    if len(states) > 1 or state.settings["compact"]:
        return
    if reader != state.admin and not state.settings.get("history_ms") and first < state.members[reader].first_sequence:
        group.report_violation("read from before the join", call)
    next_before, next_after = page.get("next_before") or 0, page.get("next_after") or math.inf
    required = [sequence for sequence in list_history(group, state, after, call) if sequence < before]
    in_page = {sequence for sequence in required if next_before <= sequence <= next_after}
    if missing := in_page.difference(sequences):
        group.report_violation("history lacks a message", f"sequence {min(missing)}: {call}")
    # The last sequence is unknown, so only a backward page has an upper bound.
    max_count = next_before - 1 - after if next_before else 0 if next_after == math.inf else math.inf
    count = page.get("remaining_count")
    if not (group.run.has_upgrade if count is None else len(required) - len(in_page) <= count <= max_count):
        group.report_violation("wrong remaining count", f"expected {len(required) - len(in_page)} or more: {call}")


def check_unread_count(group: Group, call: Record, entries: list[Record]) -> None:
    (entry,), states, cursor = entries, group.list_states(call), call["arguments"]["cursors"][group.name]
    if entry.get("error"):
        return check_refusal(group, call | {"code": entry["error"]})
    if not any(state.is_live and call["peer"] in (*state.members, state.admin) for state in states):
        return group.report_violation("read of a non-member", call)
    history = list_history(group, states[0], cursor, call) if len(states) == 1 else []
    min_count = sum(not group.may_be_deleted(sequence, call["end"]) for sequence in history)
    later_sequences = range(cursor + 1, entry["last_sequence"] + 1)
    max_count = sum(not group.is_deleted(sequence, call["time"]) for sequence in later_sequences)
    if not min_count <= entry["unread_count"] <= max_count:
        group.report_violation("wrong unread count", f"expected {min_count} to {max_count}: {call}")


def check_state(group: Group, call: Record, page: Record) -> None:
    """A page of a compact group has each key's last value up to its `last_sequence`."""
    states, last_sequence = group.list_states(call), page["last_sequence"]
    first_sequences = {state.first_sequence for state in states if state.first_sequence - 1 <= last_sequence}
    if len(first_sequences) != 1 or not all(state.is_live for state in states):
        return
    # Each key's last known sequence, or None after a removal, and whether a later message is unknown.
    last_values: dict[str | None, tuple[int | None, bool]] = {}
    has_unknown_message = False
    for sequence in range(last_sequence, first_sequences.pop() - 1, -1):
        if message := group.messages.get(sequence):
            last_values.setdefault(
                message.key, (None if group.is_removal(message.message_id) else sequence, has_unknown_message)
            )
        else:
            has_unknown_message = True
    actual = {entry["key"]: entry["sequence"] for entry in page["entries"]}
    for key in last_values.keys() | actual.keys():
        expected, may_be_replaced = last_values.get(key, (None, False))
        if not (call["arguments"].get("after", "") < key and (page["next_after"] is None or key <= page["next_after"])):
            expected = None
        if actual.get(key) != expected and not (may_be_replaced and key not in actual):
            group.report_violation("wrong state page", f"expected the sequence {expected} for {key}: {call}")


def check_receipts(group: Group, call: Record, receipts: Record) -> None:
    sequence, states = call["arguments"]["sequence"], group.list_states(call)
    if sequence < states[0].first_sequence:
        return group.report_violation("receipts of a deleted group's message", call)
    offline_counts = {state.settings["offline_count"] for state in states if state.is_live}
    if sequence < states[-1].first_sequence or len(offline_counts) != 1:
        return
    owed_count = receipts["owed_count"] - offline_counts.pop()
    owed = {
        peer: each for peer, memberships in group.memberships.items() for each in memberships if each.contains(sequence)
    }
    if not set(receipts["pending"]) <= owed.keys() or owed_count > len(owed):
        group.report_violation("receipts count a non-member", f"the members are {list(owed)}: {call}")
    if owed_count < sum(group.is_remembered(membership, call["end"]) for membership in owed.values()):
        group.report_violation("receipts omit a member", f"the members are {list(owed)}: {call}")
    for peer in owed.keys() - receipts["pending"]:
        is_acknowledged = any(last >= sequence and time < call["end"] for last, time in list_ack_times(group, peer))
        if not is_acknowledged and not group.can_be_dropped(owed[peer], call["end"]):
            group.report_violation("receipt without an ack", f"{peer}: {call}")
