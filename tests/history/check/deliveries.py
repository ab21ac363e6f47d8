"""Checks that each peer gets exactly the events of its memberships, once and in order."""

import itertools
import math

from ..records import RAW_KINDS, Record
from .model import KEPT_PERIOD_COUNT, Group, Membership

# The index of one of the peer's memberships, and a step within it. A message's step is its sequence.
Position = tuple[int, float]
REPEAT_CAUSES = ("kill_worker", "kill", "terminate", "pause")
# The acks of this many seconds before an absence may have been lost.
ACK_DELAY_S = 3


def get_joined_step(first_sequence: float) -> float:
    return first_sequence - 0.5


def get_left_step(last_sequence: float) -> float:
    return last_sequence + 0.75


def get_steps(event: Record) -> tuple[float, float]:
    """Returns the first and the last step that `event` covers."""
    match event["kind"]:
        case "joined":
            return (get_joined_step(event["first_sequence"]),) * 2
        case "left":
            return (get_left_step(event["last_sequence"]),) * 2
        case "gap":
            return event["first_sequence"], event["last_sequence"]
        case _:
            return (event["sequence"],) * 2


def is_in_membership(event: Record, membership: Membership) -> bool:
    first, last = get_steps(event)
    if event["time"] <= membership.join["time"]:
        return False
    if event["kind"] == "joined":
        return first == get_joined_step(membership.first_sequence)
    if event["kind"] == "left":
        return first == get_left_step(membership.last_sequence)
    return first <= last and membership.contains(first) and membership.contains(last)


def list_ack_times(group: Group, peer: str) -> list[tuple[float, float]]:
    """Returns each sequence that `peer` has acknowledged, with the earliest time of that ack."""
    events = (event for event in group.events if event["peer"] == peer and event["kind"] in ("message", "gap"))
    return [(get_steps(event)[1], event["time"]) for event in events]


def check_deliveries(group: Group) -> None:
    for peer in group.memberships.keys() | {event["peer"] for event in group.events}:
        Receiver(group, peer).check_events()


class Receiver:
    def __init__(self, group: Group, peer: str) -> None:
        self.group, self.peer, self.memberships = group, peer, group.memberships.get(peer, [])
        self.position: Position = (0, -math.inf)
        self._event_ids: set[int] = set()
        # The indexes of the memberships for which `long_absence` stands.
        self._replaced_indexes: set[int] = set()
        # The time of the first event that was taken for each membership, by index.
        self._first_event_times: dict[int, float] = {}
        # The number of a cursorless client's subscription, and its last step.
        self._subscription_position: Position = (0, 0)

    def check_events(self) -> None:
        events = [event for event in self.group.events if event["peer"] == self.peer]
        for event, next_event in itertools.pairwise([*events, {}]):
            if event["time"] >= self.group.uncertain_time:
                return
            if event["kind"] in ("message", "gap"):
                self._check_subscription_order(event)
            elif not self._check_first_occurrence(event):
                continue
            self._advance_position(event, next_event)
        if self.group.uncertain_time == math.inf and self.memberships:
            head = max((observation.position for observation in self.group.observations), default=0)
            self._check_skipped_steps((len(self.memberships) - 1, math.ceil(head) + 0.9), None)

    def _check_first_occurrence(self, event: Record) -> bool:
        """Returns whether `joined` or `left` is new. Each raw subscription may repeat it."""
        if event["event_id"] not in self._event_ids:
            self._event_ids.add(event["event_id"])
            return True
        if event["client"] not in RAW_KINDS and not self._has_repeat_cause(event):
            self.group.report_violation("repeated membership event", event)
        return False

    def _check_subscription_order(self, event: Record) -> None:
        first, last = get_steps(event)
        if first <= event.get("confirmed_sequence", 0):
            self.group.report_violation("confirmed ack was lost", event)
        if "subscription" in event and (event["subscription"], first) <= self._subscription_position:
            self.group.report_violation("repeated or reordered event", event)
        self._subscription_position = (event.get("subscription", 0), last)

    def _advance_position(self, event: Record, next_event: Record) -> None:
        first, last = get_steps(event)
        indexes = [index for index, membership in enumerate(self.memberships) if is_in_membership(event, membership)]
        may_overlap = event["is_shared"] or event["client"] == "cursorless"
        later_indexes = [index for index in indexes if (index, last if may_overlap else first) > self.position]
        if not indexes:
            return self.group.report_violation("event outside a membership", event)
        if not later_indexes:
            if event["client"] != "cursorless" and not self._has_repeat_cause(event):
                self.group.report_violation("repeated or reordered event", f"after {self.position}: {event}")
            return
        # An empty membership shares its `first_sequence` with the next one, and may have been dropped.
        while event["kind"] == "joined" and len(later_indexes) > 1:
            membership = self.memberships[later_indexes[0]]
            is_left_next = next_event.get("kind") == "left" and next_event["last_sequence"] == membership.last_sequence
            # Then this membership was dropped after its `joined`, and the next event needs the later one.
            is_joined_next = next_event.get("kind") == "joined" and get_steps(next_event)[0] == first
            is_joined_next = is_joined_next and next_event["event_id"] != event["event_id"]
            if is_left_next or is_joined_next or not self._is_replaced_by_notice(membership, event["time"]):
                break
            later_indexes.pop(0)
        self._check_skipped_steps((later_indexes[0], first), event)
        if event["kind"] == "gap":
            self._check_gap(event)
        self.position = (later_indexes[0], last)
        self._first_event_times.setdefault(later_indexes[0], event["time"])

    def _has_repeat_cause(self, event: Record) -> bool:
        """Returns whether the subscription is shared, and a worker or its node has failed before `event`."""
        faults = (fault for fault in self.group.run.faults if fault["time"] < event["time"])
        return event["is_shared"] and any(
            fault["action"] in REPEAT_CAUSES and self.peer in fault["peers"] for fault in faults
        )

    def _is_replaced_by_notice(self, membership: Membership, time: float) -> bool:
        """Returns whether `long_absence` may stand for the rest of `membership` at `time`."""
        has_notice = any(membership.get_leave_time() <= notice for notice in self.group.run.absence_times[self.peer])
        return has_notice and self.group.can_be_dropped(membership, time)

    def _assign_notice(self, index: int, time: float) -> bool:
        """Returns whether `long_absence` stands for the membership at `index`, or for an earlier one with equal events.

        The events of the former were then taken for those of the latter, which explains only one missing membership.
        """
        bounds = (self.memberships[index].first_sequence, self.memberships[index].last_sequence)
        for other_index in range(index, -1, -1):
            other = self.memberships[other_index]
            if (other.first_sequence, other.last_sequence) != bounds:
                break
            # An event from before the next join is the earlier membership's own.
            event_time = self._first_event_times.get(other_index, math.inf)
            if other_index < index and event_time <= self.memberships[other_index + 1].join["time"]:
                break
            is_unassigned = other_index == index or other_index not in self._replaced_indexes
            if is_unassigned and self._is_replaced_by_notice(other, time):
                self._replaced_indexes.add(other_index)
                return True
        return False

    def _is_compacted(self, sequence: int, membership: Membership) -> bool:
        """Returns whether a compact group may skip `sequence`. A message that nobody has seen may have any key."""
        messages = self.group.messages
        if sequence not in messages:
            return any(
                state.settings.get("compact") and state.first_sequence <= sequence for state in self.group.states
            )
        key, last_sequence = messages[sequence].key, int(min(membership.last_sequence, self.group.sequences[-1]))
        later_sequences = range(sequence + 1, last_sequence + 1)
        return key is not None and any(later not in messages or messages[later].key == key for later in later_sequences)

    def _check_skipped_steps(self, target: Position, event: Record | None) -> None:
        """Checks the steps between the position and `target`, which is that of `event` or else the end of the run."""
        for index in range(self.position[0], target[0] + 1):
            membership = self.memberships[index]
            lower = self.position[1] if index == self.position[0] else -math.inf
            upper = target[1] if index == target[0] else math.inf
            first = max(membership.first_sequence, math.floor(max(lower, 0)) + 1)
            last = int(min(membership.last_sequence, math.ceil(min(upper, 1 << 60)) - 1))
            missing: list[object] = [
                step for step in range(first, last + 1) if not self._is_compacted(step, membership)
            ]
            subject = "message" if missing else "membership event"
            missing += ["joined"] * (lower < get_joined_step(membership.first_sequence) < upper)
            missing += ["left"] * (lower < get_left_step(membership.last_sequence) < upper)
            if missing and self._assign_notice(index, event["time"] if event else math.inf):
                self.group.run.report.counts["memberships replaced by long_absence"] += 1
            elif missing:
                self.group.report_violation(
                    f"{subject} {'skipped' if event else 'missing at the end'}",
                    f"{self.peer} lacks {missing[:4]} to {missing[-1]} before {event}, in {membership}",
                )

    def _check_gap(self, event: Record) -> None:
        group = self.group
        if event["reason"] == "purged":
            if not any(
                purge["value"] >= event["last_sequence"] and purge["time"] < event["time"] for purge in group.purges
            ):
                group.report_violation("gap without a purge", event)
        elif event["reason"] != "expired":
            group.report_violation("wrong reason of a gap", event)
        elif not self._can_have_expired(event):
            group.report_violation("early expiry", event)

    def _can_have_expired(self, gap: Record) -> bool:
        """The messages are older than the retention period, or the member was dormant, and so retained nothing."""
        send_time = self.group.get_send_time(gap["last_sequence"])
        if gap["time"] - send_time >= self.group.get_min_retention_s(send_time, gap["time"]):
            return True
        ack_times = (time - ACK_DELAY_S for _, time in list_ack_times(self.group, self.peer) if time < send_time)
        progress_time = max(ack_times, default=self.memberships[0].join["time"])
        return bool(
            gap["time"] - progress_time
            >= KEPT_PERIOD_COUNT * self.group.get_min_retention_s(progress_time, gap["time"])
        )
