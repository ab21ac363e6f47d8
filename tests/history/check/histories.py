"""Says which messages a group's history must have."""

import bisect

from ..records import REMOVAL_ID, Record
from .model import Group, State


def list_history(group: Group, state: State, after: int, read: Record) -> list[int]:
    """Returns the sequences above `after` that `read` must find, if `state` is current for all of it."""
    if state.settings["compact"] or "max_bytes" in state.settings:
        return []
    start = bisect.bisect_right(group.sequences, max(after, state.first_sequence - 1))
    return [sequence for sequence in group.sequences[start:] if is_in_history(group, sequence, read)]


def is_in_history(group: Group, sequence: int, read: Record) -> bool:
    """Returns whether `sequence` was saved before `read`, and can neither have been purged nor be too old."""
    if (message_id := group.messages[sequence].message_id) == REMOVAL_ID:
        return False
    send = group.attempts[message_id][0]
    if send["outcome"] != "ok" or send["end"] > read["time"]:
        return False
    history_ms = min(
        state.settings.get("history_ms", 0) for state in group.list_states_between(send["time"], read["end"])
    )
    is_purged = any(purge["value"] >= sequence and purge["time"] < read["end"] for purge in group.purges)
    return bool(read.get("restore_time", read["end"]) - send["time"] < history_ms / 1000) and not is_purged
