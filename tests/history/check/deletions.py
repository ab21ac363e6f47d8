"""Checks that only a deletion masks a message, and that no later read returns its payload."""

from ..records import REMOVAL_ID
from .model import Group


def check_deletions(group: Group) -> None:
    for sequence, calls in group.deletions.items():
        sender = group.messages[sequence].sender if sequence in group.messages else None
        for call in calls:
            if call["outcome"] == "ok" and sender and call["peer"] not in (sender, group.states[-1].admin):
                group.report_violation("deletion by another peer", call)
    for sequence, rows in group.rows.items():
        message = group.messages.get(sequence)
        for row, start, end in rows:
            if not row.get("deleted"):
                if row.get("type") != "event" and group.is_deleted(sequence, start):
                    group.report_violation("read of a deleted payload", f"at {start}: {row}")
            elif not group.may_be_deleted(sequence, end):
                group.report_violation("deleted message without a deletion", row)
            elif row["message_id"] != REMOVAL_ID or (message and message.sender != row["sender"]):
                group.report_violation("wrong content of a deleted message", row)
