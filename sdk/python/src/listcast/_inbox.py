"""The state of a subscription: buffered events, credit, and the progress of the application in each group."""

import asyncio
import itertools
import secrets
from collections import defaultdict, deque
from collections.abc import Mapping
from typing import Literal

from msgspec.structs import replace

from ._acks import AckTable
from ._clock import CLOCK_ID
from ._connection import Connection
from ._errors import RefusedError
from ._frames import LeftConfirmed, encode_command
from ._options import Limits
from ._progress import GroupProgress
from ._types import Event, Gap, LongAbsence, Message

# The credit that an event consumes in addition to its payload and group name.
EVENT_OVERHEAD_BYTES = 64
PAGE_CURSOR_COUNT = 512
START_COMMAND_ID = CLOCK_ID + 1


class Inbox:
    """One subscription of the application, across any number of connections."""

    def __init__(
        self,
        command_id: int,
        cursors: Mapping[str, int],
        options: dict[str, object],
        limits: Limits,
        acks: AckTable,
        previous: "Inbox | None",
    ) -> None:
        self.command_id = command_id
        self.has_started = False
        self.has_requested_takeover = False
        # Why the subscription has ended.
        self.error: RefusedError | None = None
        # Whether the application ended it, by closing the subscription or the client.
        self.is_closed = False
        # Whether the application has left its `async for` loop, so that the next `subscribe` may replace it.
        self.is_abandoned = False
        self.is_credit_due = False
        self.groups = defaultdict(GroupProgress, {group: GroupProgress(cursor) for group, cursor in cursors.items()})
        # The groups that another shared subscriber gets once the application has processed what it has read.
        self.releasing_groups: set[str] = set()
        # The groups whose running handlers delay the `unsubscribe` of a closed shared subscription.
        self.draining_groups: set[str] = set()
        # The progress that acks apply to. It is that of the previous subscription until this one has started.
        self.acked_groups: Mapping[str, GroupProgress] = previous.acked_groups if previous else {}
        # The groups whose buffered events are still to be dropped, in one pass for many releases.
        self._discarded_groups: set[str] = set()
        self._acks_membership_events = limits.acks_membership_events
        self._is_shared = bool(options.get("shared"))
        self._acks = acks
        self._phase: Literal["unsent", "requested", "active"] = "unsent"
        self._window_bytes = max(limits.subscription_window_bytes, 2)
        # `subscriber_id` lets the node tell this client's own dead connection from another subscriber.
        # All of a client's subscriptions have the same one, so that a shared one gets the groups of the previous one.
        self._subscriber_id: int = previous._subscriber_id if previous else secrets.randbits(63)
        self._options = options | {"subscriber_id": self._subscriber_id}
        # Lets the node order its start and those of other subscriptions, which may reconnect first.
        self._start_id: str | None = previous._start_id if previous else None
        # Whether a closed subscription has to subscribe without credit, so that the node asks it for all its groups.
        self._is_resubscribe_due = False
        # Whether it is closed, and the node has not ended it since. Otherwise it could displace its successor.
        self._can_resubscribe = False
        # Bounded by the window plus one batch of the node.
        self._events: deque[Event | LeftConfirmed] = deque()
        self._consumed_bytes = 0
        self._changed = asyncio.Event()
        # The progress of earlier subscriptions' running handlers, until this unshared one delivers in their group.
        self.earlier_groups: dict[str, GroupProgress] = {}
        if previous and not self._is_shared:
            earlier_items = itertools.chain(previous.acked_groups.items(), previous.earlier_groups.items())
            self.earlier_groups = {
                group: progress for group, progress in earlier_items if progress.has_unprocessed_messages
            }
        for group in previous.draining_groups if previous and self._is_shared else ():
            self.groups[group] = self.acked_groups.get(group, GroupProgress())
            self.groups[group].is_inherited = True

    def write_commands(self, connection: Connection) -> None:
        """Writes the subscribe command or the due credit grant and releases."""
        self._drop_discarded_events()
        if self.error is None or self.draining_groups:
            self._write_releases(connection)
        if self.error is not None:
            if self._is_resubscribe_due and self._can_resubscribe and self.draining_groups:
                self._is_resubscribe_due = False
                self._write_subscribe(connection)
            return
        if self._phase == "unsent":
            self._write_subscribe(connection)
        elif self._phase == "active" and self.is_credit_due:
            connection.write_frame(encode_command({"op": "credit", "credit": self._consumed_bytes}))
        else:
            return
        self._consumed_bytes = 0
        self.is_credit_due = False

    def handle_disconnect(self) -> None:
        self._phase, self._is_resubscribe_due = "unsent", True
        # A disconnect cancels the release, but not the timeout of a closed subscription's handlers.
        for group in self.releasing_groups:
            if self.error is None and (progress := self.groups.get(group)) and not progress.is_inherited:
                progress.handover_deadline = None
        self.releasing_groups.clear()
        if self._is_shared:
            self._discard_group_events()

    def begin_release(self, group: str) -> None:
        if self._phase == "active":
            self._discarded_groups.add(group)
            self.is_credit_due = True
            self.releasing_groups.add(group)

    def expire_handovers(self, now: float, timeout: float) -> float | None:
        """Starts the timeout of new handovers, and abandons the expired ones. Returns the next deadline."""
        groups = self.releasing_groups | self.draining_groups
        deadlines: dict[str, float] = {}
        for group in groups & self.groups.keys():
            progress = self.groups[group]
            if progress.handover_deadline is None:
                progress.handover_deadline = now + timeout
            if progress.handover_deadline > now:
                deadlines[group] = progress.handover_deadline
        self.abandon_handlers(groups - deadlines.keys())
        return min(deadlines.values(), default=None)

    def abandon_handlers(self, groups: set[str]) -> None:
        """Stops waiting for the acks of `groups` that a release or an `unsubscribe` needs."""
        self.draining_groups -= groups
        for group in self.releasing_groups & groups:
            self.groups.pop(group, None)

    def handle_start_id(self, start_id: str) -> None:
        if not self.has_started:
            self._start_id = start_id

    def handle_started(self) -> None:
        self._phase = "active"
        self._options["takeover"] = False
        self.has_started = True
        self.acked_groups = self.groups
        self._changed.set()

    def handle_error(self, error: RefusedError) -> None:
        if self.has_started and error.code == "subscriber_exists":
            error = RefusedError("taken_over", "another subscriber started during a reconnect")
        self.error, self._can_resubscribe = self.error or error, False
        # The next subscriber receives the buffered events, because they are not acknowledged.
        self._events.clear()
        self._changed.set()

    def handle_event(self, event: Event | LeftConfirmed) -> None:
        # An event before the subscribe result belongs to an earlier subscription on this connection.
        if self._phase == "active" and self.error is None:
            if event.group in self._discarded_groups:
                self._drop_discarded_events()
            if not self._events:
                self._changed.set()
            self._events.append(event)

    def begin_drain(self) -> None:
        """Records the groups with running handlers. Must precede the end of the subscription."""
        if self.error is None and self._is_shared:
            self.draining_groups = {
                group
                for group, progress in self.groups.items()
                if (self.has_started or progress.is_inherited) and not progress.is_processed
            }

    def close(self) -> None:
        self.begin_drain()
        if self.error is None:
            self.handle_error(RefusedError("unavailable", "the subscription is closed"))
            self.is_closed = self._is_resubscribe_due = self._can_resubscribe = True
            self._options["takeover"] = False

    @property
    def has_events(self) -> bool:
        return bool(self._events)

    def take_event(self) -> Event | None:
        """Returns the next buffered event and records it in its group's progress."""
        if self._discarded_groups:
            self._drop_discarded_events()
        while self._events:
            item = self._events.popleft()
            self._consumed_bytes += get_event_cost(item)
            event = self._record_event(item)
            self.is_credit_due = 2 * self._consumed_bytes >= self._window_bytes
            if event is not None:
                return event
        return None

    async def wait_for_change(self) -> None:
        """Returns when the subscription starts or ends, or an event arrives in the empty buffer."""
        self._changed.clear()
        await self._changed.wait()

    def _record_event(self, event: Event | LeftConfirmed) -> Event | None:
        """Returns `event`, unless it is a repeat or only for the library."""
        if isinstance(event, LongAbsence):
            if self._acks_membership_events:
                self._acks.record_ack("long_absence", 0)
            return event
        progress = self.groups[event.group]
        # A group that the node no longer had with this subscriber comes without a release.
        if progress.is_inherited:
            progress = self.groups[event.group] = GroupProgress()
        if isinstance(event, (Message, Gap)):
            first_sequence, last_sequence = (
                (event.first_sequence, event.last_sequence)
                if isinstance(event, Gap)
                else (event.sequence, event.sequence)
            )
            # After a reconnect, a shared subscription resumes behind the acks.
            if self._is_shared and last_sequence <= progress.verified_sequence:
                return None
            if self._is_shared and isinstance(event, Gap) and first_sequence <= progress.verified_sequence:
                event = replace(event, first_sequence=progress.verified_sequence + 1)
            if earlier := self.earlier_groups.pop(event.group, None):
                progress.adopt_handlers(earlier)
            progress.record_delivery(first_sequence, last_sequence)
            if isinstance(event, Gap) and event.reason == "acknowledged":
                progress.mark_processed(first_sequence, last_sequence)
            return event
        if isinstance(event, LeftConfirmed):
            if progress.event_id <= event.event_id:
                del self.groups[event.group]
                self.earlier_groups.pop(event.group, None)
                self._acks.remove_group(event.group)
            return None
        if event.event_id <= progress.event_id:
            return None
        progress.event_id, progress.has_unprocessed_event = event.event_id, not self._acks_membership_events
        if self._acks_membership_events:
            progress.acked_event_id = event.event_id
            self._acks.record_ack(event.group, 0, event.event_id)
        return event

    def _drop_discarded_events(self) -> None:
        if groups := self._discarded_groups:
            self._consumed_bytes += sum(get_event_cost(event) for event in self._events if event.group in groups)
            self._events = deque(event for event in self._events if event.group not in groups)
            groups.clear()

    def _discard_group_events(self) -> None:
        self._events = deque(event for event in self._events if isinstance(event, LongAbsence))

    def _write_releases(self, connection: Connection) -> None:
        for group in list(self.releasing_groups):
            if self.groups[group].is_processed:
                self.releasing_groups.remove(group)
                del self.groups[group]
                connection.write_frame(encode_command({"op": "release", "group": group}))

    def _write_start(self, connection: Connection) -> None:
        """Requests the `start_id` of a new subscription, or names that of a resumed one."""
        if not self.has_started and not self.is_closed:
            connection.write_frame(encode_command({"op": "session", "id": START_COMMAND_ID}))
        elif self._start_id is not None:
            takeover = not self.is_closed
            connection.write_frame(encode_command({"op": "resume", "start_id": self._start_id, "takeover": takeover}))

    def _write_subscribe(self, connection: Connection) -> None:
        # The node repeats the buffered events of groups: the cursors cover only what the application has received.
        self._discard_group_events()
        self._write_start(connection)
        self._phase = "requested"
        self.has_requested_takeover |= bool(self._options.get("takeover"))
        # Those of a shared subscription skip nothing. They let the node report a gap after undone messages.
        cursors = ((group, progress.cursor) for group, progress in self.groups.items() if progress.cursor is not None)
        while len(page := dict(itertools.islice(cursors, PAGE_CURSOR_COUNT))) == PAGE_CURSOR_COUNT:
            connection.write_frame(encode_command({"op": "cursors", "cursors": page}))
        # Without credit, no group resumes before its release, which waits for the handlers of a closed subscription.
        has_handlers = any(progress.is_inherited and not progress.is_processed for progress in self.groups.values())
        credit = 0 if has_handlers or self.is_closed else self._window_bytes
        command = {"op": "subscribe", "id": self.command_id, "cursors": page, "credit": credit}
        connection.write_frame(encode_command(command | self._options))
        if has_handlers and not self.is_closed:
            connection.write_frame(encode_command({"op": "credit", "credit": self._window_bytes}))


def get_event_cost(event: Event | LeftConfirmed) -> int:
    byte_count = EVENT_OVERHEAD_BYTES + len((event.group or "").encode())
    return byte_count + len(event.payload) if isinstance(event, Message) else byte_count
