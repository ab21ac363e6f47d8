"""Checks that a name has one order, which agrees with real time and with each sender's calls."""

import math

from ..records import REMOVAL_ID, Record
from .model import Group, Observation

# No run has this many sends, and each skip is far larger.
MAX_SEQUENCE = 10**9
# A node reads its clock once per batch of inputs, which can be before a send of that batch has begun.
CLOCK_MARGIN_S = 1


def has_skip(group: Group) -> bool:
    """Reports a skip of sequences, which none of the faults may cause."""
    position = max([*group.sequences[-1:], *(observation.position for observation in group.observations)], default=0)
    if position > MAX_SEQUENCE:
        group.report_violation("sequences skipped", f"the group has reached {position}")
    return position > MAX_SEQUENCE


def is_timestamp_right(group: Group, sequence: int, attempts: list[Record]) -> bool:
    """Every reader gets the same `saved_at_ms`, which lies within the send. All nodes have one clock."""
    timestamps = {row.get("saved_at_ms") for row, *_ in group.rows[sequence]}
    start = attempts[0]["time"] - CLOCK_MARGIN_S
    end = min((call["end"] for call in attempts if call["outcome"] == "ok"), default=math.inf) + CLOCK_MARGIN_S
    return len(timestamps) <= 1 and all(
        start <= timestamp / 1000 - group.run.wall_time <= end if timestamp else group.run.has_upgrade
        for timestamp in timestamps
    )


def check_sends(group: Group) -> None:
    """Also adds the sends to the observations of `group`."""
    saved_sequences: dict[int, int] = {}
    last_message_ids: dict[str, int] = {}
    for sequence in group.sequences:
        sender, key, message_id = group.messages[sequence]
        if message_id == REMOVAL_ID:
            continue
        attempts = group.attempts[message_id]
        first, detail = attempts[0], f"sequence {sequence}: {attempts}"
        is_key_expired = attempts[-1]["end"] - first["time"] > group.run.retention_s
        is_member = any(membership.contains(sequence) for membership in group.memberships.get(sender, []))
        is_certain = attempts[-1]["end"] < group.uncertain_time
        problems = {
            "saved twice": message_id in saved_sequences
            and not ("idempotency_key" in first["arguments"] and is_key_expired),
            "refused send was saved": all(call["outcome"] == "refused" for call in attempts),
            "wrong sender or key": (sender, key) != (first["peer"], first["arguments"].get("key")),
            "condition ignored": first["arguments"].get("expected_sequence", sequence) != sequence,
            "wrong timestamp": not is_key_expired and not is_timestamp_right(group, sequence, attempts),
            "send order": message_id < last_message_ids.get(sender, 0),
            "send of a non-member": not is_member and sender != group.states[-1].admin and is_certain,
        }
        for rule in [rule for rule, is_broken in problems.items() if is_broken]:
            group.report_violation(rule, detail)
        saved_sequences[message_id], last_message_ids[sender] = sequence, message_id
        ends = (call["end"] for call in attempts if call["outcome"] == "ok" and call["value"] == sequence)
        span = {"op": "send", "message_id": message_id, "time": first["time"], "end": min(ends, default=math.inf)}
        group.observations.append(Observation(span, sequence - 0.5))


def check_real_time_order(group: Group) -> None:
    """No call takes effect before one that had ended when it began. Also adds the reads to the observations."""
    for call in group.calls:
        if call["outcome"] == "ok" and call["op"] in ("show", "state"):
            group.observations.append(Observation(call, call["value"]["last_sequence"]))
        elif call["code"] == "sequence_conflict":
            group.observations.append(Observation(call, call["value"]))
            if call["value"] + 1 == call["arguments"]["expected_sequence"]:
                group.report_violation("sequence conflict without a cause", call)
    ended = sorted(group.observations, key=lambda observation: observation.call["end"])
    ended_count, highest = 0, Observation({}, -1)
    for call, position in sorted(group.observations, key=lambda observation: observation.call["time"]):
        while ended_count < len(ended) and ended[ended_count].call["end"] < call["time"]:
            highest = max(highest, ended[ended_count], key=lambda observation: observation.position)
            ended_count += 1
        if position < highest.position:
            group.report_violation("real-time order", f"the position {position} of {call} precedes {highest}")
