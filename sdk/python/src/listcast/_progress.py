"""How far the application has read and processed one group."""

import heapq
from dataclasses import dataclass


@dataclass(slots=True)
class GroupProgress:
    # The last message or gap that the application has read, or the cursor that it gave.
    cursor: int | None = None
    # The last membership event that it has read.
    event_id: int = 0
    # The last one that it has acknowledged. Each ack repeats it: a node saves it only with the messages before it.
    acked_event_id: int = 0
    # The highest sequence that an event has shown to exist.
    verified_sequence: int = 0
    # No delivered message up to this sequence is unprocessed.
    processed_sequence: int = 0
    # The last sequence that an earlier subscription has delivered, if it was unprocessed when this one first delivered.
    earlier_sequence: int = 0
    # Whether the last event that it has read is a membership event, and is unacknowledged.
    has_unprocessed_event: bool = False
    # Whether it is that of an earlier shared subscription's running handlers, which only delay the group's release.
    is_inherited: bool = False
    # When a release or an `unsubscribe` stops waiting for the handlers. Later subscriptions inherit it.
    handover_deadline: float | None = None
    # A heap of the processed ranges behind an unprocessed message.
    _ranges: list[tuple[int, int]] | None = None

    @property
    def has_handlers(self) -> bool:
        return self.processed_sequence < self.verified_sequence

    @property
    def has_unprocessed_messages(self) -> bool:
        """Unlike `has_handlers`, includes those of earlier subscriptions."""
        return self.processed_sequence < self.delivered_sequence

    @property
    def delivered_sequence(self) -> int:
        return max(self.verified_sequence, self.earlier_sequence)

    @property
    def is_processed(self) -> bool:
        return not self.has_handlers and not self.has_unprocessed_event

    @property
    def read_sequence(self) -> int:
        """Exceeds `verified_sequence` only for a cursor that the application gave."""
        return self.cursor or 0

    def has_delivered(self, sequence: int) -> bool:
        """Returns whether an ack of `sequence` belongs to a message or gap that was delivered."""
        return 0 < sequence <= self.delivered_sequence

    def adopt_handlers(self, earlier: "GroupProgress") -> None:
        """Must precede the first delivery. What `earlier` has delivered and the cursor skips still needs its ack."""
        self.earlier_sequence, self._ranges = earlier.delivered_sequence, earlier._ranges
        self.verified_sequence = max(self.verified_sequence, min(self.read_sequence, self.earlier_sequence))
        self.mark_processed(0, earlier.processed_sequence)

    def record_delivery(self, first_sequence: int, last_sequence: int) -> None:
        if first_sequence > self.verified_sequence + 1:
            # The subscription does not deliver these sequences, so no handler marks them.
            self.mark_processed(self.verified_sequence + 1, first_sequence - 1)
        # The ack of a message covers the earlier membership events.
        self.has_unprocessed_event = False
        self.cursor = self.verified_sequence = last_sequence

    def mark_processed(self, first_sequence: int, last_sequence: int) -> bool:
        """Returns whether `processed_sequence` now covers the range."""
        if first_sequence > self.processed_sequence + 1:
            self._ranges = self._ranges or []
            heapq.heappush(self._ranges, (first_sequence, last_sequence))
            return False
        self.processed_sequence = max(self.processed_sequence, last_sequence)
        while self._ranges and self._ranges[0][0] <= self.processed_sequence + 1:
            self.processed_sequence = max(self.processed_sequence, heapq.heappop(self._ranges)[1])
        return True
