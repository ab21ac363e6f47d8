"""The acks of all groups, and the commands that save them."""

import logging
import secrets
from collections import defaultdict
from collections.abc import Iterator
from dataclasses import dataclass

from ._connection import Connection
from ._errors import RefusedError
from ._frames import ErrorFrame, encode_command
from ._progress import GroupProgress

LOGGER = logging.getLogger("listcast")
MAX_FLUSH_GROUP_COUNT = 10_000


@dataclass(slots=True)
class AbsenceCounts:
    """Counts the unacknowledged `long_absence` events.

    An ack names none, so a node that has restarted would take the ack of an obsolete one, which is from before that,
    for the ack of its own.
    """

    current_count: int = 0
    obsolete_count: int = 0
    # The obsolete ones that the subscription has yet to return.
    buffered_obsolete_count: int = 0

    def handle_restart(self, buffered_count: int) -> None:
        self.obsolete_count += self.current_count
        self.current_count, self.buffered_obsolete_count = 0, buffered_count

    def record_event(self) -> None:
        if self.buffered_obsolete_count:
            self.buffered_obsolete_count -= 1
            self.obsolete_count += 1
        else:
            self.current_count += 1

    def record_ack(self) -> bool:
        """Takes the ack of the oldest event, and returns whether the node must get it."""
        is_current = not self.obsolete_count and self.current_count > 0
        self.obsolete_count = max(self.obsolete_count - 1, 0)
        self.current_count -= is_current
        return is_current


class AckTable:
    """An ack is state: it only rises, and each connection gets it again until a flush has confirmed it."""

    def __init__(self, ids: Iterator[int]) -> None:
        self.groups: defaultdict[str, GroupProgress] = defaultdict(GroupProgress)
        # Lets the node tell this client's own dead connection from another subscriber.
        self.subscriber_id = secrets.randbits(63)
        # The first refusal of an ack.
        self.error: RefusedError | None = None
        self.absences = AbsenceCounts()
        self.is_flush_due = False
        self.unsent_releases: set[str] = set()
        self._ids = ids
        self._unsent_groups: set[str] = set()
        self._unsent_absence_ack_count = 0
        # The acks beyond what the client has read. They may be invalid, so they count only once they are answered.
        # A request carries the highest of its sequences. The valid ones follow if that one is refused.
        self._unsent_requests: dict[str, set[int]] = {}
        self._requests: dict[int, tuple[str, set[int]]] = {}
        # The number of times that an ack has risen, and that number at the unanswered and at the last saved flush.
        self._version = self._flush_version = self._saved_version = 0
        self._flush_id: int | None = None

    @property
    def is_saved(self) -> bool:
        return self._saved_version == self._version and not self._unsent_requests and not self._requests

    def iter_held_groups(self) -> Iterator[str]:
        """Yields the groups that have left a shared subscription and still have handlers."""
        return (group for group, progress in self.groups.items() if progress.is_released and progress.has_handlers)

    def mark_processed(self, group: str, first_sequence: int, last_sequence: int) -> bool:
        """Returns False, without an effect, if the client has not read the range."""
        progress = self.groups.get(group)
        if progress is None or not 0 < last_sequence <= progress.last_sequence:
            return False
        progress.mark_range(first_sequence, last_sequence)
        if progress.advance_ack(last_sequence):
            self._unsent_groups.add(group)
            self._version += 1
        return True

    def ack_event(self, group: str | None, event_id: int) -> None:
        """The group of `long_absence` is None. Its ack is never repeated, because it could confirm a later notice."""
        self._version += 1
        if group is None:
            self._unsent_absence_ack_count += self.absences.record_ack()
            return
        progress = self.groups[group]
        progress.mark_event(event_id)
        if progress.advance_ack(progress.last_sequence + 1) or event_id <= progress.acked_event_id:
            self._unsent_groups.add(group)

    def request_ack(self, group: str, sequences: set[int]) -> None:
        if sequences:
            self._unsent_requests.setdefault(group, set()).update(sequences)

    def confirm_ack(self, group: str, sequence: int) -> None:
        """Marks everything up to an ack that the shard has saved, including the events that are still unread."""
        progress = self.groups[group]
        progress.last_sequence = max(progress.last_sequence, sequence)
        progress.acked_sequence = max(progress.acked_sequence, sequence)
        self.mark_processed(group, 0, sequence)

    def forget_cursors(self, is_shared: bool) -> None:
        """Ends the current subscription. A shared one releases the groups of its running handlers."""
        for group, progress in self.groups.items():
            if is_shared and (progress.cursor or progress.event_id) and progress.has_handlers:
                progress.is_released = True
                self.unsent_releases.add(group)
            progress.cursor, progress.event_id = None, 0

    def release_group(self, group: str) -> None:
        if progress := self.groups.get(group):
            progress.cursor, progress.event_id, progress.is_released = None, 0, True
        self.unsent_releases.add(group)

    def abandon_handlers(self) -> None:
        self.unsent_releases.clear()
        for progress in self.groups.values():
            progress.is_released = False

    def handle_disconnect(self) -> None:
        self._unsent_groups, self.unsent_releases = set(self._list_acked_groups()), set(self.iter_held_groups())
        for request in self._requests.values():
            self.request_ack(*request)
        self.is_flush_due |= self._flush_id is not None
        self._requests, self._flush_id = {}, None

    def write_commands(self, connection: Connection) -> None:
        def write_command(op: str, **fields: object) -> None:
            connection.write_frame(encode_command({"op": op, **fields}))

        while self._unsent_groups:
            if progress := self.groups.get(group := self._unsent_groups.pop()):
                write_command("ack", group=group, sequence=progress.acked_sequence, event_id=progress.acked_event_id)
        for _ in range(self._unsent_absence_ack_count):
            write_command("ack", group="long_absence", sequence=0, event_id=0)
        for group, sequences in self._unsent_requests.items():
            self._requests[request_id := next(self._ids)] = group, sequences
            write_command("ack", id=request_id, group=group, sequence=max(sequences))
        self._unsent_absence_ack_count, self._unsent_requests = 0, {}
        while self.unsent_releases:
            progress = self.groups.get(group := self.unsent_releases.pop()) or GroupProgress()
            sequence = progress.unprocessed[-1][1] if progress.unprocessed else 0
            event_id = progress.pending_events[-1].event_id if progress.pending_events else 0
            write_command(
                "release", group=group, sequence=sequence, event_id=event_id, subscriber_id=self.subscriber_id
            )
        if self.is_flush_due and self._flush_id is None:
            self.is_flush_due = False
            if self._saved_version < self._version:
                self._flush_id, self._flush_version = next(self._ids), self._version
                # Other clients' acks may be for a silent shard.
                groups = self._list_acked_groups()
                write_command(
                    "flush_acks", id=self._flush_id, groups=groups if len(groups) <= MAX_FLUSH_GROUP_COUNT else None
                )

    def has_command(self, command_id: int) -> bool:
        return command_id == self._flush_id or command_id in self._requests

    def handle_answer(self, command_id: int, error: ErrorFrame | None) -> bool:
        """Returns False if the command has to be retried after a delay."""
        if command_id == self._flush_id:
            self._handle_flush_answer(is_saved=error is None)
            return error is None
        group, sequences = self._requests.pop(command_id)
        if error is None:
            self.confirm_ack(group, max(sequences))
        elif error.code in ("unavailable", "overloaded"):
            self.request_ack(group, sequences)
            return False
        # After these two refusals, the peer has no membership and so nothing to acknowledge.
        elif error.code not in ("not_member", "group_not_found"):
            self.handle_refusal(error)
            # A later send could make a sequence above `last_sequence` valid before its retry.
            max_valid_sequence = min(error.last_sequence or 0, max(sequences) - 1)
            self.request_ack(group, {sequence for sequence in sequences if sequence <= max_valid_sequence})
        return True

    def handle_refusal(self, error: ErrorFrame) -> None:
        if (progress := self.groups.get(error.group)) and progress.acked_sequence == error.sequence:
            progress.acked_sequence = progress.acked_event_id = 0
        LOGGER.error("an ack was refused: %s", error.message)
        self.error = self.error or RefusedError(error.code, f"an ack was refused: {error.message}")

    def _handle_flush_answer(self, is_saved: bool) -> None:
        self._flush_id = None
        if not is_saved:
            # The node may have lost them.
            self._unsent_groups, self.is_flush_due = set(self._list_acked_groups()), True
            return
        self._saved_version = self._flush_version
        for group, progress in list(self.groups.items()) if self._saved_version == self._version else ():
            if progress.cursor is None and not progress.event_id and not progress.has_handlers:
                del self.groups[group]

    def _list_acked_groups(self) -> list[str]:
        return [group for group, progress in self.groups.items() if progress.acked_sequence or progress.acked_event_id]
