"""The state of a subscription: buffered events, credit, and the position of the application in each group."""

import asyncio
import secrets
from collections import deque
from collections.abc import Mapping
from typing import Literal

from ._connection import Connection
from ._errors import RefusedError
from ._frames import encode_command
from ._types import Event, Gap, Joined, Left, Message

# The credit that an event consumes in addition to its payload and group name.
EVENT_OVERHEAD_BYTES = 64


class Inbox:
    """One subscription of the application, across any number of connections."""

    def __init__(self, command_id: int, cursors: Mapping[str, int], takeover: bool, window_bytes: int) -> None:
        self.command_id = command_id
        self.has_started = False
        # Why the subscription has ended.
        self.error: RefusedError | None = None
        # Whether the application ended it, by closing the subscription or the client.
        self.is_closed = False
        self.is_credit_due = False
        self._phase: Literal["unsent", "requested", "active"] = "unsent"
        self._takeover = takeover
        # Lets the node tell this subscription's own dead connection from another subscriber.
        self._subscriber_id = secrets.randbits(63)
        # The highest sequence of each group that the application has received.
        self._cursors = dict(cursors)
        # The last membership event of each group: the sequence that precedes it, and whether it was a join.
        self._memberships: dict[str, tuple[int, bool]] = {}
        # Bounded by the window plus one batch of the node.
        self._events: deque[Event] = deque()
        self._window_bytes = max(window_bytes, 2)
        self._consumed_bytes = 0
        self._changed = asyncio.Event()
        # Cursors that cannot be encoded fail in the caller, instead of in every later write.
        self._encode_subscribe()

    def write_commands(self, connection: Connection) -> None:
        """Writes the subscribe command or a credit grant if one is due."""
        if self.error is not None:
            return
        if self._phase == "unsent":
            # The node sends the buffered events again: the cursors cover only what the application has received.
            self._events.clear()
            self._phase = "requested"
            connection.write_frame(self._encode_subscribe())
        elif self._phase == "active" and self.is_credit_due:
            connection.write_frame(encode_command({"op": "credit", "credit": self._consumed_bytes}))
        else:
            return
        self._consumed_bytes = 0
        self.is_credit_due = False

    def handle_disconnect(self) -> None:
        self._phase = "unsent"

    def handle_started(self) -> None:
        self._phase = "active"
        self.has_started = True
        self._changed.set()

    def handle_error(self, error: RefusedError) -> None:
        if self.has_started and error.code == "subscriber_exists":
            error = RefusedError("taken_over", "another subscriber started during a reconnect")
        self.error = self.error or error
        # The next subscriber receives the buffered events, because they are not acknowledged.
        self._events.clear()
        self._changed.set()

    def handle_event(self, event: Event) -> None:
        # An event before the subscribe result belongs to an earlier subscription on this connection.
        if self._phase == "active" and self.error is None:
            if not self._events:
                self._changed.set()
            self._events.append(event)

    def close(self) -> None:
        self.is_closed |= self.error is None
        self.handle_error(RefusedError("unavailable", "the subscription is closed"))

    def take_event(self) -> Event | None:
        """Returns the next buffered event and advances its group's cursor."""
        while self._events:
            event = self._events.popleft()
            self._consumed_bytes += EVENT_OVERHEAD_BYTES + len(event.group.encode())
            is_new = True
            if isinstance(event, Message):
                self._consumed_bytes += len(event.payload)
                self._cursors[event.group] = event.sequence
            elif isinstance(event, Gap):
                self._cursors[event.group] = event.last_sequence
            else:
                is_new = self._record_membership(event)
            self.is_credit_due = 2 * self._consumed_bytes >= self._window_bytes
            if is_new:
                return event
        return None

    async def wait_for_change(self) -> None:
        """Returns when the subscription starts or ends, or an event arrives in the empty buffer."""
        self._changed.clear()
        await self._changed.wait()

    def _encode_subscribe(self) -> bytes:
        return encode_command(
            {
                "op": "subscribe",
                "id": self.command_id,
                "cursors": self._cursors,
                "takeover": self._takeover and not self.has_started,
                "subscriber_id": self._subscriber_id,
                "credit": self._window_bytes,
            }
        )

    def _record_membership(self, event: Joined | Left) -> bool:
        """Returns False for an event that the application has received already."""
        position = (event.first_sequence - 1, True) if isinstance(event, Joined) else (event.last_sequence, False)
        last_position = self._memberships.get(event.group)
        if last_position is not None and (position[0] < last_position[0] or position == last_position):
            return False
        self._memberships[event.group] = position
        return True
