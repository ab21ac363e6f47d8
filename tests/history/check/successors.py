"""Checks what the applications see in a successor, against the history of its predecessor."""

import collections

from ..records import Record
from .model import Run


def split_records(records: list[Record]) -> tuple[list[Record], list[Record]]:
    """Returns the records of the predecessor, which include the reads of the copy, and those of the successor."""
    index = next((index for index, record in enumerate(records) if record["type"] == "succession"), len(records))
    copy_reads = [record for record in records[index:] if "restore_time" in record]
    return records[:index] + copy_reads, [record for record in records[index:] if "restore_time" not in record]


def list_missing_events(records: list[Record]) -> list[tuple[str, str]]:
    """Returns the rule and the details of each event that an application has yet to get in the successor."""
    earlier, later = split_records(records)
    peers = {record["peer"] for record in earlier if record["type"] == "call" and "restore_time" not in record}
    events = collections.defaultdict(list)
    for event in (record for record in later if record["type"] == "event"):
        events[event["peer"], event.get("group")].append(event)
    missing = [("no long_absence", peer) for peer in peers if not events[peer, None]]
    members = {
        record["group"]: peers & set(record["members"]) for record in later if record["type"] == "restored_group"
    }
    for group, group_peers in members.items():
        for peer in group_peers:
            if not any(event.get("reason") == "lost" for event in events[peer, group]):
                missing.append(("no lost gap", f"{peer} in {group}: {events[peer, group][-3:]}"))
    for send in filter(is_new_send, later):
        for peer in members[send["group"]] if send.get("outcome") == "ok" else ():
            if not any(covers_sequence(event, send["value"]) for event in events[peer, send["group"]]):
                missing.append(("successor's message missing", f"{peer} lacks {send}"))
    return missing + list_missing_device_events(earlier, later)


def is_new_send(record: Record) -> bool:
    return record["type"] == "call" and record["op"] == "send" and "first_value" not in record


def covers_sequence(event: Record, sequence: int) -> bool:
    is_expired = event.get("reason") == "expired" and event["first_sequence"] <= sequence <= event["last_sequence"]
    return is_expired or event.get("sequence") == sequence


def list_missing_device_events(earlier: list[Record], later: list[Record]) -> list[tuple[str, str]]:
    records = [record for record in later if record["type"] == "device"]
    labels = {record["label"] for record in records if record["kind"] == "publication" and record.get("code") == 0}
    missing = []
    for device in {record["device"] for record in earlier if record["type"] == "device" and "device" in record}:
        own_records = [record for record in records if record.get("device") == device]
        if not any(record["kind"] == "gap" for record in own_records):
            missing.append(("no notice for a device", device))
        if lacking := labels - {record["label"] for record in own_records if record["kind"] == "delivery"}:
            missing.append(("successor's publication missing", f"{device} lacks {sorted(lacking)[:5]}"))
    return missing


def check_successor(run: Run, records: list[Record]) -> None:
    """`run` is that of the predecessor."""
    _, later = split_records(records)
    if not later:
        return
    for rule, detail in list_missing_events(records):
        run.report_violation(rule, detail)
    message_ids = {
        (call["group"], call["value"]): call["message_id"]
        for calls in run.calls.values()
        for call in calls
        if call["op"] == "send" and call["outcome"] == "ok"
    }
    for record in later:
        if record["type"] == "violation":
            run.report_violation(record["rule"], f"in the successor: {record['detail']}")
        elif record["type"] == "device" and record["kind"] == "resumption" and not record["is_present"]:
            run.report_violation("session lost", str(record))
        elif record["type"] == "event" and record["kind"] == "message":
            run.report.counts["successor's messages"] += 1
            message_id = message_ids.get((record["group"], record["sequence"]), record["message_id"])
            if record["message_id"] not in (message_id, 0):
                run.report_violation("two messages with one sequence", str(record))
        elif record["type"] == "call" and record["op"] == "send":
            check_send(run, record, max(sequence for _, sequence in message_ids), later[0]["copy_end"])


def check_send(run: Run, call: Record, last_sequence: int, copy_end: float) -> None:
    """`last_sequence` is the highest one of the predecessor."""
    if is_new_send(call):
        if call.get("code") != "storage_full" and not (call.get("outcome") == "ok" and call["value"] > last_sequence):
            run.report_violation("send failed or sequence recurred", str(call))
        return
    # A key ends with its group, and only a member may repeat it.
    changes = (other for other in run.calls[call["group"]] if other["op"] in ("create", "delete", "leave", "purge"))
    if all(change["end"] < call["first_time"] or copy_end < change["time"] for change in changes):
        run.report.counts["successor's retries"] += 1
        if (call.get("outcome"), call.get("value")) != ("ok", call["first_value"]):
            run.report_violation("idempotency key lost", str(call))
