"""Says which messages a group's history must have."""

import bisect
import math

from ..records import REMOVAL_ID, Record
from .model import Group, State


def find_save_interval(group: Group, sequence: int) -> tuple[float, float] | None:
    """Returns the times between which the message `sequence` was saved, if an attempt has returned that sequence."""
    message_id, start_time = group.messages[sequence].message_id, math.inf
    for attempt in [] if message_id == REMOVAL_ID else group.attempts[message_id]:
        # A retry after the expiry of its key is saved again, so an attempt may have returned another sequence.
        if attempt["outcome"] != "ok":
            start_time = min(start_time, attempt["time"])
        elif not isinstance(attempt["value"], int) or attempt["value"] == sequence:
            return min(start_time, attempt["time"]), attempt["end"]
    return None


def list_history(group: Group, state: State, after: int, read: Record) -> list[int]:
    """Returns the sequences above `after` that `read` must find, if `state` is current for all of it.

    Those were saved before `read`, and can neither have been purged nor be too old.
    """
    if state.settings["compact"] or "max_bytes" in state.settings:
        return []
    purged_sequences = [purge["value"] for purge in group.purges if purge["time"] < read["end"]]
    start = bisect.bisect_right(group.sequences, max(after, state.first_sequence - 1, *purged_sequences))
    # A send is kept by each state that had ended before it, or whose history reaches back to it.
    kept_time = -math.inf
    for other in group.list_states_between(-math.inf, read["end"]):
        oldest_time = read.get("restore_time", read["end"]) - other.settings.get("history_ms", 0) / 1000
        kept_time = max(kept_time, min(other.end, oldest_time))
    return [
        sequence
        for sequence in group.sequences[start:]
        if (interval := find_save_interval(group, sequence)) and kept_time < interval[0] and interval[1] <= read["time"]
    ]
