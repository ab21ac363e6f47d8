"""Coalesces acks, and remembers them until the node confirms that they are replicated."""

import logging
from collections import OrderedDict
from collections.abc import Iterator
from dataclasses import dataclass

from ._connection import Connection
from ._errors import RefusedError
from ._frames import ErrorFrame, encode_command

MAX_ACK_REQUESTS = 1024
MAX_FLUSH_GROUP_COUNT = 10_000
RETRYABLE_CODES = frozenset(["unavailable", "overloaded"])
LOGGER = logging.getLogger("listcast")


@dataclass(slots=True)
class Ack:
    sequence: int = 0
    event_id: int = 0
    # The number of `flush_acks` commands that were written before it.
    flush_count: int = 0


class AckTable:
    """The highest ack of each group.

    An ack of what the subscription has delivered is not answered, and is repeated after a reconnect. Any other ack may
    be beyond the group's last sequence, so it is a request, which is not repeated once the shard has decided it.
    """

    def __init__(self, ids: Iterator[int]) -> None:
        # The first refusal of an ack.
        self.error: RefusedError | None = None
        self.is_flush_due = False
        self._ids = ids
        self._acks: dict[str, Ack] = {}
        self._unsent_groups: set[str] = set()
        self._unsent_requests: OrderedDict[str, int] = OrderedDict()
        self._requests: dict[int, tuple[str, int]] = {}
        # The requests that count toward `MAX_ACK_REQUESTS`. A refused one stays, which limits the rate of retries.
        self._window_ids: set[int] = set()
        self._flush_id: int | None = None
        self._flush_count = 0

    @property
    def has_requests(self) -> bool:
        return bool(self._unsent_requests or self._requests)

    @property
    def is_empty(self) -> bool:
        return not self._acks and not self.has_requests

    @property
    def is_window_full(self) -> bool:
        return len(self._window_ids) >= MAX_ACK_REQUESTS

    def clear_window(self) -> None:
        self._window_ids.clear()

    def record_ack(self, group: str, sequence: int, event_id: int = 0) -> None:
        if (ack := self._acks.get(group)) is None:
            ack = self._acks[group] = Ack()
        elif sequence <= ack.sequence and event_id <= ack.event_id:
            return
        ack.sequence, ack.event_id = max(sequence, ack.sequence), max(event_id, ack.event_id)
        self._unsent_groups.add(group)

    def record_request(self, group: str, sequence: int) -> None:
        if sequence > self._unsent_requests.get(group, 0):
            self._unsent_requests[group] = sequence

    def remove_group(self, group: str) -> None:
        self._acks.pop(group, None)
        self._unsent_groups.discard(group)

    def handle_disconnect(self) -> None:
        self._unsent_groups = set(self._acks)
        self.clear_window()
        while self._requests:
            self.record_request(*self._requests.popitem()[1])
        self.is_flush_due |= self._flush_id is not None
        self._flush_id = None

    def write_commands(self, connection: Connection) -> None:
        while self._unsent_groups:
            ack = self._acks[group := self._unsent_groups.pop()]
            ack.flush_count = self._flush_count
            command = {"op": "ack", "group": group, "sequence": ack.sequence, "event_id": ack.event_id}
            connection.write_frame(encode_command(command))
            # The ack of `long_absence` is never repeated, because it could confirm a later notice.
            if ack.sequence == ack.event_id == 0:
                del self._acks[group]
        while self._unsent_requests and not self.is_window_full:
            group, sequence = self._requests[request_id := next(self._ids)] = self._unsent_requests.popitem(last=False)
            self._window_ids.add(request_id)
            connection.write_frame(
                encode_command({"op": "ack", "id": request_id, "group": group, "sequence": sequence})
            )
        if self.is_flush_due and self._flush_id is None:
            self.is_flush_due = False
            if self._acks:
                self._flush_id = next(self._ids)
                self._flush_count += 1
                command = {"op": "flush_acks", "id": self._flush_id}
                # Other clients' acks may be for a silent shard.
                if len(self._acks) <= MAX_FLUSH_GROUP_COUNT:
                    command["groups"] = list(self._acks)
                connection.write_frame(encode_command(command))

    def has_command(self, command_id: int) -> bool:
        return command_id == self._flush_id or command_id in self._requests

    def get_request(self, command_id: int) -> tuple[str, int] | None:
        return self._requests.get(command_id)

    def handle_answer(self, command_id: int, error: ErrorFrame | None) -> bool:
        """Returns False if the command has to be retried after a delay."""
        if command_id == self._flush_id:
            self._flush_id = None
            # After `invalid_request`, only a refused call is unsaved, which has its own result.
            is_saved = error is None or (error.code, error.outcome) == ("invalid_request", "unknown")
            self.is_flush_due |= not is_saved
            if is_saved:
                self._acks = {
                    group: ack
                    for group, ack in self._acks.items()
                    if ack.flush_count == self._flush_count or group in self._unsent_groups
                }
            return is_saved
        group, sequence = self._requests.pop(command_id)
        if error is not None and error.code in RETRYABLE_CODES:
            self.record_request(group, sequence)
            return False
        self._window_ids.discard(command_id)
        # After any other refusal, the peer has no membership and so nothing to acknowledge.
        if error is not None and error.code == "invalid_request":
            self._record_error(error)
        return True

    def handle_refusal(self, error: ErrorFrame) -> None:
        """Handles the refusal of an ack that had no ID."""
        if (ack := self._acks.get(error.group)) is not None and ack.sequence == error.sequence:
            self.remove_group(error.group)
        self._record_error(error)

    def _record_error(self, frame: ErrorFrame) -> None:
        LOGGER.error("an ack was refused: %s", frame.message)
        self.error = self.error or RefusedError(frame.code, f"an ack was refused: {frame.message}")
