"""Indexes the records, and derives each group's states, memberships and messages."""

import bisect
import collections
import dataclasses
import json
import math
from dataclasses import dataclass, field
from typing import NamedTuple

from ..records import REMOVAL_ID, Record

CHANGE_OPERATIONS = ("create", "delete", "join", "leave", "purge", "update")
# A membership that has ended is kept for this many retention periods of the cluster.
KEPT_PERIOD_COUNT = 7


@dataclass
class Report:
    # The details of each broken rule.
    violations: dict[str, list[str]] = field(default_factory=dict)
    # What the history contains, to show that the checks had something to check.
    counts: collections.Counter[str] = field(default_factory=collections.Counter)

    def __str__(self) -> str:
        lines = [json.dumps(dict(sorted(self.counts.items())))]
        for rule, details in sorted(self.violations.items()):
            lines += [f"{rule}: {len(details)} violations", *(f"    {detail}" for detail in details[:2])]
        return "\n".join([*lines, "FAIL" if self.violations else "PASS"])


class Run:
    def __init__(self, records: list[Record]) -> None:
        origin = next(record for record in records if record["type"] == "origin")
        self.report, self.node_names = Report(), origin["peers"]
        self.retention_s: float = origin["retention_ms"] / 1000
        self.has_quota: bool = origin["has_quota"]
        self.has_upgrade: bool = origin["has_upgrade"]
        # The Unix time at which the history's time is 0.
        self.wall_time: float = origin["wall_time"] - origin["time"]
        self.faults = [record for record in records if record["type"] == "fault"]
        # By group. A list of groups has none.
        self.calls: dict[str | None, list[Record]] = collections.defaultdict(list)
        self.events: dict[str, list[Record]] = collections.defaultdict(list)
        self.transient_events: dict[str, list[Record]] = collections.defaultdict(list)
        # By their `kind`.
        self.device_records: dict[str, list[Record]] = collections.defaultdict(list)
        # The times of `long_absence`, by peer.
        self.absence_times: dict[str, list[float]] = collections.defaultdict(list)
        for record in records:
            if record["type"] == "violation":
                self.report_violation(record["rule"], f"t={record['time']:.2f} {record['detail']}")
            elif record["type"] == "coverage":
                self.report.counts.update(record["maximums"])
            elif record["type"] == "device":
                self.device_records[record["kind"]].append(record)
                self.report.counts[f"device {record['kind']}"] += 1
            elif record["type"] == "fault":
                self.report.counts["faults"] += 1
            elif record["type"] == "call":
                defaults: Record = {"end": math.inf, "outcome": "unknown", "code": None, "value": None}
                call: Record = defaults | record | {"is_answered": "end" in record}
                self.calls[call["group"]].append(call)
                self.report.counts[f"{call['op']} {call['code'] or call['outcome']}"] += 1
            elif record["type"] == "event":
                self.report.counts[f"event {record['kind']} {record.get('reason', '')}".strip()] += 1
                if record["kind"] == "long_absence":
                    self.absence_times[record["peer"]].append(record["time"])
                elif record["kind"] == "transient":
                    self.transient_events[record["group"]].append(record)
                else:
                    self.events[record["group"]].append(record)

    def report_violation(self, rule: str, detail: str) -> None:
        for peer, name in self.node_names.items():
            detail = detail.replace(peer, name)
        self.report.violations.setdefault(rule, []).append(detail[:1500])


@dataclass
class Membership:
    first_sequence: int
    join: Record
    last_sequence: float = math.inf
    leave: Record | None = None

    def contains(self, sequence: float) -> bool:
        return self.first_sequence <= sequence <= self.last_sequence

    def get_leave_time(self) -> float:
        """Returns the earliest time at which it can have ended."""
        return float(self.leave["time"]) if self.leave else math.inf


@dataclass
class State:
    """A group after one change. It can be current from the call of that change until the answer of the next."""

    start: float
    end: float = math.inf
    is_live: bool = False
    members: dict[str, Membership] = field(default_factory=dict)
    settings: Record = field(default_factory=dict)
    first_sequence: int = 1
    admin: str | None = None
    # The latest time at which the name's previous group can have been deleted, if it had one.
    predecessor_end: float | None = None


class Message(NamedTuple):
    sender: str
    key: str | None
    message_id: int


class Reading(NamedTuple):
    """A message's event or its `row` in a page, which was read between `start` and `end`."""

    row: Record
    start: float
    end: float


class Observation(NamedTuple):
    """`call` took effect at `position`. A send is half a step before its sequence, and any other call follows one."""

    call: Record
    position: float


class Group:
    """All groups of one name."""

    def __init__(self, run: Run, name: str, calls: list[Record]) -> None:
        self.run, self.name, self.calls, self.events = run, name, calls, run.events[name]
        self.states = [State(-math.inf)]
        self.memberships: dict[str, list[Membership]] = collections.defaultdict(list)
        self.purges: list[Record] = []
        self.observations: list[Observation] = []
        # The time of the first change whose outcome is unknown. No state after it is known.
        self.uncertain_time = math.inf
        # The messages by sequence, and the calls of each message ID.
        self.messages: dict[int, Message] = {}
        self.attempts: dict[int, list[Record]] = {}
        # The events and the pages' rows of each sequence.
        self.rows: dict[int, list[Reading]] = collections.defaultdict(list)
        # The calls of `delete_message` that were not refused, by sequence.
        self.deletions: dict[int, list[Record]] = {}
        self._apply_changes()
        self._collect_messages()
        self.sequences = sorted(self.messages)

    def report_violation(self, rule: str, detail: object) -> None:
        self.run.report_violation(rule, f"{self.name}: {detail}")

    def list_states(self, call: Record) -> list[State]:
        """Returns the states that can have been current during `call`."""
        return self.list_states_between(call["time"], call["end"])

    def list_states_between(self, start: float, end: float) -> list[State]:
        return [state for state in self.states if state.start <= end and start <= state.end]

    def get_min_retention_s(self, start: float, end: float) -> float:
        default_ms = self.run.retention_s * 1000
        return (
            float(min(state.settings.get("retention_ms", default_ms) for state in self.list_states_between(start, end)))
            / 1000
        )

    def is_remembered(self, membership: Membership, time: float) -> bool:
        """Returns whether the shard must still count `membership` at `time`."""
        leave_time = membership.get_leave_time()
        if time < leave_time:
            return True
        return time - leave_time < min(
            self.get_min_retention_s(leave_time, time), KEPT_PERIOD_COUNT * self.run.retention_s
        )

    def can_be_dropped(self, membership: Membership, time: float) -> bool:
        return membership.get_leave_time() + KEPT_PERIOD_COUNT * self.run.retention_s <= time and bool(membership.leave)

    def is_deleted(self, sequence: int, time: float) -> bool:
        return any(call["outcome"] == "ok" and call["end"] < time for call in self.deletions.get(sequence, []))

    def may_be_deleted(self, sequence: int, time: float) -> bool:
        return any(call["time"] < time for call in self.deletions.get(sequence, []))

    def is_removal(self, message_id: int) -> bool:
        return message_id == REMOVAL_ID or bool(self.attempts[message_id][0]["is_removal"])

    def get_send_time(self, sequence: int) -> float:
        """Returns a lower bound of the time at which `sequence` was saved."""
        index = bisect.bisect_right(self.sequences, sequence)
        for known_sequence in reversed(self.sequences[max(0, index - 20) : index]):
            if message_id := self.messages[known_sequence].message_id:
                return float(self.attempts[message_id][0]["time"])
        return 0

    def _apply_changes(self) -> None:
        for call in self.calls:
            if call["op"] in CHANGE_OPERATIONS and call["outcome"] == "ok":
                self._apply_change(call)
            elif call["op"] in CHANGE_OPERATIONS and call["outcome"] == "unknown":
                self.uncertain_time = call["time"]
                self.run.report.counts["groups with an unknown change"] += 1
                return

    def _apply_change(self, call: Record) -> None:
        previous, op, value, arguments = self.states[-1], call["op"], call["value"], call["arguments"]
        state = dataclasses.replace(previous, start=call["time"], members=dict(previous.members))
        peer, joining, leaving = arguments.get("peer"), [], []
        if op == "create":
            state.predecessor_end = self.states[-2].end if previous.admin else None
            state.is_live, state.first_sequence, state.admin = True, value, call["peer"]
            state.settings, joining = arguments | {"offline_count": call["offline_count"]}, arguments["members"]
        elif op == "delete":
            state.is_live, leaving = False, list(state.members)
        elif op == "join" and peer not in state.members:
            joining = [peer]
        elif op == "join" and value != state.members[peer].first_sequence:
            self.report_violation("wrong answer to a repeated join", call)
        elif op == "leave" and peer in state.members:
            leaving = [peer]
        elif op == "leave":
            self._check_repeated_leave(call, self.memberships[peer])
        elif op == "purge":
            self.purges.append(call)
        elif op == "update":
            state.settings = state.settings | arguments
        for member in joining:
            state.members[member] = Membership(value, call)
            self.memberships[member].append(state.members[member])
        for member in leaving:
            membership = state.members.pop(member)
            membership.last_sequence, membership.leave = value, call
        if joining or op == "create":
            self.observations.append(Observation(call, value - 1))
        elif leaving or op in ("purge", "delete"):
            self.observations.append(Observation(call, value))
        previous.end = call["end"]
        self.states.append(state)

    def _check_repeated_leave(self, call: Record, memberships: list[Membership]) -> None:
        """It returns the end of the last membership, or 0 once the shard may have forgotten that."""
        expected_values = {memberships[-1].last_sequence if memberships else 0}
        if memberships:
            is_deleted = any(
                not state.is_live for state in self.states if state.start >= memberships[-1].get_leave_time()
            )
            if is_deleted or not self.is_remembered(memberships[-1], call["end"]):
                expected_values.add(0)
        if call["value"] not in expected_values:
            self.report_violation("wrong answer to a repeated leave", f"expected one of {expected_values}: {call}")

    def _collect_messages(self) -> None:
        sends = [call for call in self.calls if call["op"] == "send"]
        for call in sends:
            self.attempts.setdefault(call["message_id"], []).append(call)
        for call in sends:
            if call["outcome"] == "ok":
                self._add_message(
                    call["value"], Message(call["peer"], call["arguments"].get("key"), call["message_id"]), call
                )
        readings = [Reading(event, event["time"], event["time"]) for event in self.events if event["kind"] == "message"]
        for call in self.calls:
            if call["op"] in ("messages", "state") and call["outcome"] == "ok":
                rows = call["value"].get("messages", call["value"].get("entries"))
                readings += [Reading(row, call["time"], call["end"]) for row in rows]
            elif call["op"] == "delete_message" and call["outcome"] != "refused":
                self.deletions.setdefault(call["arguments"]["sequence"], []).append(call)
        for reading in readings:
            row = reading.row
            self.rows[row["sequence"]].append(reading)
            if not row.get("deleted"):
                self._add_message(row["sequence"], Message(row["sender"], row.get("key"), row["message_id"]), row)

    def _add_message(self, sequence: int, message: Message, source: Record) -> None:
        known = self.messages.get(sequence)
        if message.message_id == REMOVAL_ID and known and self.is_removal(known.message_id):
            message = message._replace(message_id=known.message_id)
        if known and known != message:
            self.report_violation("two messages with one sequence", f"{sequence}: {known} and {source}")
        elif message.message_id != REMOVAL_ID and message.message_id not in self.attempts:
            self.report_violation("message that nobody sent", source)
        else:
            self.messages[sequence] = message
