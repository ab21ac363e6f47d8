"""What the application has read and processed of one group. It outlives subscriptions, as their handlers do."""

from bisect import bisect_left
from dataclasses import dataclass, field
from operator import itemgetter

Ranges = list[tuple[int, int]]
get_last = itemgetter(1)


def remove_range(ranges: Ranges, first_sequence: int, last_sequence: int) -> None:
    index = bisect_left(ranges, first_sequence, key=get_last)
    while index < len(ranges) and ranges[index][0] <= last_sequence:
        first, last = ranges.pop(index)
        if first < first_sequence:
            ranges.insert(index, (first, first_sequence - 1))
            index += 1
        if last > last_sequence:
            ranges.insert(index, (last_sequence + 1, last))


@dataclass(slots=True)
class PendingEvent:
    event_id: int
    # The last sequence before the event. The ack of a higher one would cover the event.
    sequence: int
    is_processed: bool = False


@dataclass(slots=True)
class GroupProgress:
    # The last message or gap that the current subscription has read, or the cursor that it was given.
    cursor: int | None = None
    # The last membership event that it has read.
    event_id: int = 0
    # Whether the group has left a shared subscription, and has not returned.
    is_released: bool = False
    # The highest sequence that an event or a result has shown to exist, and the sequence of the latest delivery.
    last_sequence: int = 0
    delivered_sequence: int = 0
    # The sorted ranges of the sequences that were read and are not processed.
    unprocessed: Ranges = field(default_factory=list)
    # Those that a cursor has skipped. An ack passes one only with a later message, and not after a rewind.
    unread: Ranges = field(default_factory=list)
    # The membership events from the first unprocessed one on, by ID.
    pending_events: list[PendingEvent] = field(default_factory=list)
    # The highest ack. Its event ID is always repeated, because a node saves that only with the messages before it.
    acked_sequence: int = 0
    acked_event_id: int = 0

    @property
    def has_handlers(self) -> bool:
        return bool(self.unprocessed or self.pending_events)

    def apply_rewind(self) -> None:
        """Must follow the start of a subscription. A delivery after its cursor no longer lets an ack pass `unread`."""
        self.delivered_sequence = min(self.delivered_sequence, self.cursor or 0)

    def record_delivery(self, first_sequence: int, last_sequence: int) -> None:
        ranges, cursor = self.unprocessed, self.cursor or 0
        if ranges and ranges[-1][1] > cursor:
            # The subscription has passed these sequences, so a handler of an earlier one need not finish them.
            remove_range(ranges, cursor + 1, last_sequence)
        if self.unread:
            remove_range(self.unread, first_sequence, last_sequence)
        if cursor > self.last_sequence:
            self.unread.append((self.last_sequence + 1, first_sequence - 1))
        if self.pending_events:
            self._drop_passed_events(last_sequence, 0)
        self.cursor = self.delivered_sequence = last_sequence
        self.last_sequence = max(self.last_sequence, last_sequence)
        if last_sequence > self.acked_sequence:
            first_sequence = max(first_sequence, self.acked_sequence + 1)
            index = bisect_left(ranges, first_sequence, key=get_last)
            if index and ranges[index - 1][1] + 1 == first_sequence:
                ranges[index - 1] = ranges[index - 1][0], last_sequence
            else:
                ranges.insert(index, (first_sequence, last_sequence))

    def record_event(self, event_id: int, sequence: int) -> None:
        """Records the delivery of a membership event that follows `sequence`."""
        self._drop_passed_events(sequence, event_id)
        self.event_id, events = event_id, self.pending_events
        if event_id > self.acked_event_id and all(event.event_id != event_id for event in events):
            events.insert(sum(event.event_id < event_id for event in events), PendingEvent(event_id, sequence))

    def mark_range(self, first_sequence: int, last_sequence: int) -> None:
        """Marks a range as processed. One from 0 includes the unread messages and the membership events in it."""
        remove_range(self.unprocessed, first_sequence, last_sequence)
        if first_sequence == 0:
            remove_range(self.unread, 0, last_sequence)
            for event in self.pending_events:
                event.is_processed |= event.sequence < last_sequence

    def mark_event(self, event_id: int) -> None:
        for event in self.pending_events:
            event.is_processed |= event.event_id == event_id

    def advance_ack(self, min_sequence: int) -> bool:
        """Raises the ack over what is processed, to no sequence below `min_sequence`. Returns whether it rose."""
        previous_ack, events = (self.acked_sequence, self.acked_event_id), self.pending_events
        while events and events[0].is_processed:
            event = events.pop(0)
            self.acked_event_id = max(self.acked_event_id, event.event_id)
            min_sequence = min(min_sequence, event.sequence + 1)
        sequence = self.unprocessed[0][0] - 1 if self.unprocessed else self.last_sequence
        if events:
            sequence = min(sequence, events[0].sequence)
        while self.unread and self.unread[0][1] < min(sequence, self.delivered_sequence):
            self.unread.pop(0)
        if self.unread:
            sequence = min(sequence, self.unread[0][0] - 1)
        if sequence >= min_sequence and sequence > self.acked_sequence:
            self.acked_sequence = sequence
        return (self.acked_sequence, self.acked_event_id) != previous_ack

    def _drop_passed_events(self, sequence: int, event_id: int) -> None:
        """Drops the events of earlier subscriptions that the current one passes on its way to this position."""
        self.pending_events = [
            event
            for event in self.pending_events
            if event.event_id <= self.event_id
            or not (self.cursor or 0, 0) <= (event.sequence, event.event_id) < (sequence, event_id)
        ]
