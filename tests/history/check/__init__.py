"""Checks a recorded history. It reads nothing but the records."""

import collections

from ..clients import LIBRARY_TIMEOUT_MS
from ..records import RAW_KINDS, Record
from ..workload import CONTENDED_GROUP
from .deletions import check_deletions
from .deliveries import check_deliveries
from .devices import check_devices
from .model import Group, Report, Run
from .order import check_real_time_order, check_sends, has_skip
from .reads import check_list, check_read
from .refusals import check_refusal
from .successors import check_successor, split_records
from .transients import check_transients

# The time by which a library's answer may exceed its timeout on a loaded machine.
TIMEOUT_MARGIN_S = 3


def check_history(records: list[Record]) -> Report:
    run, groups = Run(split_records(records)[0]), []
    for name, calls in run.calls.items():
        if name not in (None, CONTENDED_GROUP):
            groups.append(Group(run, str(name), calls))
            check_group(groups[-1])
        for call in calls:
            check_timeout(run, call)
    for call in run.calls.get(None, []):
        check_list(run, groups, call)
    check_contention(run)
    check_devices(run)
    check_successor(run, records)
    return run.report


def check_group(group: Group) -> None:
    check_sends(group)
    check_real_time_order(group)
    if has_skip(group):
        return
    check_deliveries(group)
    check_transients(group)
    check_deletions(group)
    for call in group.calls:
        if call["end"] < group.uncertain_time:
            if call["outcome"] == "refused":
                check_refusal(group, call)
            elif call["outcome"] == "ok":
                check_read(group, call)


def check_timeout(run: Run, call: Record) -> None:
    timeout_s = call["arguments"].get("timeout_ms", LIBRARY_TIMEOUT_MS) / 1000
    # The Rust driver ignores the `timeout_ms` of a send with `key` or `expected_sequence`.
    if call["client"] == "rust" and {"key", "expected_sequence"} & call["arguments"].keys():
        timeout_s = LIBRARY_TIMEOUT_MS / 1000
    if (
        call["client"] not in RAW_KINDS
        and call["is_answered"]
        and call["end"] - call["time"] > timeout_s + TIMEOUT_MARGIN_S
    ):
        run.report_violation("timeout exceeded", str(call))


def check_contention(run: Run) -> None:
    """Exactly one replacement of the same `expected_admins` takes effect."""
    rounds = collections.defaultdict(list)
    for call in run.calls.get(CONTENDED_GROUP, []):
        if "round" in call:
            rounds[call["round"]].append(call["code"] or call["outcome"])
    for number, results in rounds.items():
        if results.count("ok") > 1 or set(results) == {"admins_conflict"}:
            run.report_violation("wrong number of new admins", f"round {number}: {results}")
