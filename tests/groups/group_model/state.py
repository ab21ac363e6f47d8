"""What the manual says that a group stores, and owes to each peer."""

import itertools
from dataclasses import dataclass, field

OVERHEAD_BYTES = 32


@dataclass(eq=False)
class Message:
    sequence: int
    sender: str
    key: str | None
    payload: bytes
    generation: int
    size: int
    is_removal: bool
    is_deleted: bool = False
    # The sequence of the message that has replaced it.
    replaced_by: int | None = None
    saved_at_ms: int | None = None


@dataclass(eq=False)
class Membership:
    first_sequence: int
    last_sequence: int | None = None
    # Whether seven of the cluster's periods have passed since it has ended and its messages have expired.
    may_be_dropped: bool = False


@dataclass(eq=False)
class OwedEvent:
    """`kind` is joined, left or message. A message with a `gap_reason` has been dropped."""

    kind: str
    membership: Membership
    message: Message | None = None
    gap_reason: str | None = None
    # Whether its membership had ended, and it was no retained message, seven of the cluster's periods ago.
    is_aged: bool = False

    def __repr__(self):
        value = (
            self.message.sequence if self.message else (self.membership.first_sequence, self.membership.last_sequence)
        )
        return f"{self.kind} {value} {self.gap_reason or ''}".strip()


@dataclass
class Recipient:
    events: list[OwedEvent] = field(default_factory=list)
    membership: Membership | None = None
    last_ended: Membership | None = None
    cursor: int = 0


class GroupModel:
    """All groups of one name."""

    def __init__(self, name):
        self.name, self.is_live, self.generation = name, False, 0
        self.first_sequence = self.last_sequence = 0
        self.messages: dict[int, Message] = {}
        self.recipients: dict[str, Recipient] = {}
        self.owed_peers: dict[int, list[str]] = {}
        self.admins: set[str] = set()
        self.earlier_admins: set[str] = set()
        self.settings: dict = {}
        self.history: set[int] = set()
        self.latest: dict[str, Message] = {}
        self.leases: dict[str, str] = {}
        self.idempotency_keys: dict[tuple[str, str], list] = {}
        self.last_leave_sequence = 0
        self.has_expired = False
        # The generations whose own retention period was long at their deletion, and whether a predecessor's was.
        self.long_generations: set[int] = set()
        self.has_long_predecessor = False
        self.dropped_through = 0
        self.has_dropped_member = False
        self.expired_keys: set[tuple[str, str]] = set()

    def get_recipient(self, peer):
        return self.recipients.setdefault(peer, Recipient())

    def list_members(self):
        return sorted(peer for peer, recipient in self.recipients.items() if recipient.membership)

    def add_member(self, peer):
        recipient = self.get_recipient(peer)
        recipient.membership = Membership(self.last_sequence + 1)
        recipient.cursor = recipient.cursor if recipient.events else self.last_sequence
        recipient.events.append(OwedEvent("joined", recipient.membership))

    def remove_member(self, peer):
        recipient = self.recipients[peer]
        recipient.membership.last_sequence = self.last_leave_sequence = self.last_sequence
        recipient.events.append(OwedEvent("left", recipient.membership))
        recipient.last_ended, recipient.membership = recipient.membership, None

    def drop_recipient(self, peer):
        """Ends all memberships of `peer` without their events."""
        sequences = [event.message.sequence for event in self.get_recipient(peer).events if event.message]
        self.dropped_through, self.has_dropped_member = max([self.dropped_through, *sequences]), True
        del self.recipients[peer]

    def mark_droppable_memberships(self, recipient):
        for event in itertools.takewhile(lambda event: event.is_aged, recipient.events):
            if event.message:
                self.dropped_through = max(self.dropped_through, event.membership.last_sequence)
            event.membership.may_be_dropped |= event.kind == "left"

    def add_message(self, sequence, sender, key, payload):
        size = len(key or "") + len(payload) + OVERHEAD_BYTES
        message = Message(sequence, sender, key, payload, self.generation, size, key is not None and not payload)
        self.messages[sequence], self.last_sequence = message, sequence
        members = self.list_members()
        self.owed_peers[sequence] = members
        for peer in members:
            self.recipients[peer].events.append(OwedEvent("message", self.recipients[peer].membership, message))
        if self.settings["history_ms"]:
            self.history.add(sequence)
        if key is not None:
            self.leases.pop(key, None)
            if key in self.latest:
                self.latest[key].replaced_by = sequence
            self.latest[key] = message

    @staticmethod
    def is_required(event):
        """Returns whether the message is its key's last value within the membership."""
        replaced_by, last_sequence = event.message.replaced_by, event.membership.last_sequence
        return replaced_by is None or (last_sequence is not None and replaced_by > last_sequence)

    def iter_owed_events(self, peer=None):
        for recipient in [self.get_recipient(peer)] if peer else self.recipients.values():
            yield from (event for event in recipient.events if event.message and not event.gap_reason)

    def list_owed(self):
        return {event.message.sequence for event in self.iter_owed_events()}

    def list_evictable(self):
        """Returns the sequences that only the history retains, in ascending order."""
        messages = (self.messages[sequence] for sequence in sorted(self.history - self.list_owed()))
        return [m.sequence for m in messages if m.replaced_by is None and (m.key is None or m.is_removal)]

    def get_retained(self):
        """Returns the sequences that must be retained, and those that may be."""
        owed_events = list(self.iter_owed_events())
        required = {event.message.sequence for event in owed_events if self.is_required(event)}
        required |= {sequence for sequence in self.history if self.messages[sequence].replaced_by is None}
        required |= {message.sequence for message in self.latest.values() if not message.is_removal}
        # A replaced value from before a leave stays until the next trim.
        allowed = {
            sequence
            for sequence, message in self.messages.items()
            if message.replaced_by is not None and sequence <= self.last_leave_sequence
        }
        return required, required | allowed

    def get_readable(self, peer):
        """Returns the bounds for `peer`, or None if it may not read. The operator is the peer None."""
        required, allowed = ({s for s in bound if s >= self.first_sequence} for bound in self.get_retained())
        if peer is None or peer in self.admins or self.settings["public"]:
            return required, allowed
        if not (membership := self.get_recipient(peer).membership):
            return None

        def is_readable(message):
            is_value = message.key is not None and not message.is_removal
            is_recent = message.sequence >= membership.first_sequence or message.sequence in self.history
            return message.replaced_by is None and (is_value or is_recent)

        readable = {sequence for sequence in required if is_readable(self.messages[sequence])}
        return readable, readable

    def has_predecessor(self):
        return self.is_live and any(sequence < self.first_sequence for sequence in self.get_retained()[0])

    def may_have_predecessor(self):
        return self.is_live and any(e.message.sequence < self.first_sequence for e in self.iter_owed_events())
