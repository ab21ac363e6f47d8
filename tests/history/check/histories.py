"""Says which messages a group's history must have."""

import bisect
import math

from ..records import REMOVAL_ID, Record
from .model import Group, State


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
    sends = ((sequence, group.messages[sequence].message_id) for sequence in group.sequences[start:])
    return [
        sequence
        for sequence, message_id in sends
        if message_id != REMOVAL_ID
        and (send := group.attempts[message_id][0])["outcome"] == "ok"
        # A retry after the expiry of its key is saved again, later than the first attempt.
        and not (isinstance(send["value"], int) and send["value"] != sequence)
        and kept_time < send["time"]
        and send["end"] <= read["time"]
    ]
