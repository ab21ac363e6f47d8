"""One subscription of the application, across any number of connections: its buffered events and its credit."""

import asyncio
import itertools
from collections import deque
from typing import Literal

from msgspec.structs import replace

from ._acks import AckTable
from ._connection import Connection
from ._errors import RefusedError
from ._frames import LeftConfirmed, encode_command
from ._options import Limits
from ._types import Event, Gap, Joined, LongAbsence, Message, Transient

# The credit that an event consumes in addition to its payload and group name.
EVENT_OVERHEAD_BYTES = 64
PAGE_CURSOR_COUNT = 512


class Inbox:
    def __init__(self, command_id: int, options: dict[str, object], limits: Limits, acks: AckTable) -> None:
        self.command_id = command_id
        self.is_shared = bool(options.get("shared"))
        self.has_started = False
        self.has_requested_takeover = False
        # Why the subscription has ended.
        self.error: RefusedError | None = None
        # Whether the application ended it, by closing the subscription or the client.
        self.is_closed = False
        # Whether the application has left its `async for` loop, so that the next `subscribe` may replace it.
        self.is_abandoned = False
        self._acks = acks
        acks.absences.buffered_obsolete_count = 0
        self._acks_membership_events = limits.acks_membership_events
        self._phase: Literal["unsent", "requested", "active", "ended"] = "unsent"
        self._window_bytes = max(limits.subscription_window_bytes, 2)
        self._options = options | {"subscriber_id": acks.subscriber_id, "credit": self._window_bytes}
        # Bounded by the window plus one batch of the node, and as much again of transient messages.
        self._events: deque[Event | LeftConfirmed] = deque()
        # The groups whose buffered events are still to be dropped, in one pass for many releases.
        self._released_groups: set[str] = set()
        self._consumed_bytes = 0
        # The size of the transient messages in `_events`. They cost no credit.
        self._transient_bytes = 0
        self._changed = asyncio.Event()

    @property
    def has_events(self) -> bool:
        return bool(self._events)

    @property
    def is_credit_due(self) -> bool:
        return 2 * self._consumed_bytes >= self._window_bytes

    def count_absences(self) -> int:
        return sum(isinstance(event, LongAbsence) for event in self._events)

    def write_commands(self, connection: Connection) -> None:
        """Writes the subscribe command or a due credit grant. It must follow the writing of releases."""
        self._drop_released_events()
        if self._phase == "active" and self.is_credit_due:
            connection.write_frame(encode_command({"op": "credit", "credit": self._consumed_bytes}))
            self._consumed_bytes = 0
        elif self._phase == "unsent":
            # The node repeats the buffered events of groups: the cursors cover only what the application has received.
            self._drop_group_events()
            self._phase, self._consumed_bytes = "requested", 0
            self.has_requested_takeover |= bool(self._options.get("takeover"))
            # Those of a shared subscription skip nothing. They let the node report a gap after undone messages.
            cursors = ((group, item.cursor) for group, item in self._acks.groups.items() if item.cursor is not None)
            while len(page := dict(itertools.islice(cursors, PAGE_CURSOR_COUNT))) == PAGE_CURSOR_COUNT:
                connection.write_frame(encode_command({"op": "cursors", "cursors": page}))
            command = {"op": "subscribe", "id": self.command_id, "cursors": page}
            connection.write_frame(encode_command(command | self._options))

    def handle_disconnect(self) -> None:
        if self.error is None:
            self._phase = "unsent"
        # The groups may move to another worker.
        if self.is_shared:
            self._drop_group_events()

    def handle_start(self, start_id: str | None) -> None:
        if self._phase == "requested":
            self._phase, self.has_started = "active", True
            self._options |= {"takeover": False, "start_id": start_id}
            self._changed.set()

    def handle_error(self, error: RefusedError) -> None:
        if self.has_started and error.code == "subscriber_exists":
            error = RefusedError("taken_over", "another subscriber started during a reconnect")
        self.error, self._phase = self.error or error, "ended"
        # The next subscriber receives the buffered events, because they are not acknowledged.
        self._events.clear()
        self._changed.set()

    def handle_event(self, event: Event | LeftConfirmed) -> None:
        # An event before the subscribe result belongs to an earlier subscription on this connection.
        if self._phase == "active":
            if isinstance(event, Transient):
                if self._transient_bytes >= self._window_bytes:
                    return
                self._transient_bytes += get_event_size(event)
            if not self._events:
                self._changed.set()
            self._events.append(event)

    def handle_release(self, group: str) -> None:
        if self._phase == "active":
            self._released_groups.add(group)
            self._acks.release_group(group)

    def take_event(self) -> Event | None:
        """Returns the next buffered event and records it in its group's progress."""
        if self._released_groups:
            self._drop_released_events()
        while self._events:
            item = self._events.popleft()
            self._count_removal(item)
            if (event := self._record_event(item)) is not None:
                return event
        return None

    async def wait_for_change(self) -> None:
        """Returns when the subscription starts or ends, or an event arrives in the empty buffer."""
        self._changed.clear()
        await self._changed.wait()

    def _record_event(self, event: Event | LeftConfirmed) -> Event | None:
        """Returns `event`, unless it is only for the library, or a shared subscription repeats it after a reconnect."""
        if isinstance(event, LongAbsence):
            self._acks.absences.record_event()
            if self._acks_membership_events:
                self._acks.ack_event(None, 0)
            return event
        if isinstance(event, Transient):
            return event
        progress = self._acks.groups[event.group]
        cursor = progress.cursor or 0
        if isinstance(event, Message):
            if event.sequence <= cursor:
                return None
            progress.record_delivery(event.sequence, event.sequence)
        elif isinstance(event, Gap):
            if event.last_sequence <= cursor:
                return None
            event = replace(event, first_sequence=max(event.first_sequence, cursor + 1))
            progress.record_delivery(event.first_sequence, event.last_sequence)
            if event.reason == "acknowledged":
                progress.mark_range(0, event.last_sequence)
        elif isinstance(event, LeftConfirmed):
            if progress.event_id <= event.event_id:
                del self._acks.groups[event.group]
            return None
        elif event.event_id <= progress.event_id:
            return None
        else:
            sequence = event.first_sequence - 1 if isinstance(event, Joined) else event.last_sequence
            progress.record_event(event.event_id, sequence)
            if self._acks_membership_events:
                self._acks.ack_event(event.group, event.event_id)
        progress.is_released = False
        return event

    def _drop_released_events(self) -> None:
        if groups := self._released_groups:
            for event in self._events:
                if event.group in groups:
                    self._count_removal(event)
            self._events = deque(event for event in self._events if event.group not in groups)
            groups.clear()

    def _drop_group_events(self) -> None:
        self._events = deque(event for event in self._events if isinstance(event, LongAbsence))
        self._transient_bytes = 0

    def _count_removal(self, event: Event | LeftConfirmed) -> None:
        if isinstance(event, Transient):
            self._transient_bytes -= get_event_size(event)
        else:
            self._consumed_bytes += get_event_size(event)


def get_event_size(event: Event | LeftConfirmed) -> int:
    byte_count = EVENT_OVERHEAD_BYTES + len((event.group or "").encode())
    return byte_count + len(event.payload) if isinstance(event, (Message, Transient)) else byte_count
