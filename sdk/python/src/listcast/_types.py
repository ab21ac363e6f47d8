"""Events and results. They are decoded directly from the node's frames.

Unknown fields are ignored, and the fields with a default may be missing, so the node may have another release.
"""

from collections.abc import Callable
from typing import ClassVar, Literal

from msgspec import Struct

# `connecting` lasts until the node is reachable and admitted. `failed` and `closed` are final.
ConnectionState = Literal["connecting", "connected", "failed", "closed"]
# Receives the new state, and the cause of `connecting` and `failed`.
StateListener = Callable[[ConnectionState, str | None], object]


class Message(Struct, tag="message", frozen=True, gc=False, omit_defaults=True, rename={"is_deleted": "deleted"}):
    """A message of a group. `sender` is a peer ID. Only the messages of a compact group have a `key`.

    `saved_at_ms` is a Unix time, and None if an earlier release saved the message. A deleted one has an empty payload.
    """

    group: str
    sequence: int
    sender: str
    payload: bytes
    key: str | None = None
    saved_at_ms: int | None = None
    is_deleted: bool = False


class Gap(Struct, tag="gap", frozen=True):
    """Messages that this peer was owed and will not receive. Ack `last_sequence` to confirm the notice.

    `reason` is `expired` (no progress for the retention period), `purged`, `lost` (given up in a forced recovery), or
    `acknowledged` (the cursor is below an earlier ack).
    """

    group: str
    first_sequence: int
    last_sequence: int
    reason: str


class Joined(Struct, tag="joined", frozen=True):
    """This peer became a member, and receives the messages from `first_sequence`."""

    group: str
    first_sequence: int
    event_id: int = 0


class Left(Struct, tag="left", frozen=True):
    """This peer left or was removed, or the group was deleted. It receives the messages up to `last_sequence`."""

    group: str
    last_sequence: int
    event_id: int = 0


class LongAbsence(Struct, tag="long_absence", frozen=True):
    """Memberships that ended while this peer was away may have been dropped, with their messages and gap notices."""

    group: ClassVar[None] = None


class Transient(Struct, tag="transient", frozen=True, gc=False):
    """A message that was sent with `durable=False`. It arrives at most once, and needs no ack."""

    group: str
    sender: str
    payload: bytes


Event = Message | Gap | Joined | Left | LongAbsence | Transient


class BacklogHolder(Struct, frozen=True):
    """A current or former member for which a group retains messages. `is_live` says whether its node is up."""

    peer_id: str
    owed_message_count: int = 0
    is_member: bool = True
    is_live: bool = True


class GroupInfo(Struct, frozen=True, rename={"is_open": "open", "is_compact": "compact", "is_public": "public"}):
    """The summary of a group. It retains the messages that are owed, its history, and its keys' values."""

    member_count: int
    last_sequence: int
    retained_message_count: int = 0
    is_open: bool = False
    admins: list[str] = []
    retained_bytes: int = 0
    retention_ms: int = 0
    max_bytes: int | None = None
    history_ms: int = 0
    is_compact: bool = False
    absent_member_count: int = 0
    backlog_holders: list[BacklogHolder] = []
    is_public: bool = False


class MemberInfo(Struct, frozen=True):
    """A current member of a group. `cursor` is its highest ack, as far as its shard has heard."""

    peer_id: str
    first_sequence: int
    cursor: int
    owed_message_count: int = 0


class MemberPage(Struct, frozen=True):
    """One page of a group's members. `next_after` is the `after` of the next page, or None on the last page."""

    members: list[MemberInfo]
    next_after: str | None = None


class MessageInfo(Struct, frozen=True, gc=False, omit_defaults=True, rename={"is_deleted": "deleted"}):
    """A message of a group's history or state."""

    sequence: int
    sender: str
    payload: bytes
    key: str | None = None
    saved_at_ms: int | None = None
    is_deleted: bool = False


class MessagePage(Struct, frozen=True):
    """One page of a group's retained messages. Those between `after` and `first_available_sequence` are gone.

    A page with `before` has `next_before` in place of `next_after`. `remaining_count` covers all further pages.
    """

    messages: list[MessageInfo]
    first_available_sequence: int
    next_after: int | None = None
    next_before: int | None = None
    remaining_count: int | None = None


class UnreadCount(Struct, frozen=True):
    """The unread messages of a group. If `error` is `group_not_found` or `not_member`, both numbers are 0."""

    name: str
    unread_count: int
    last_sequence: int
    error: str | None = None


class StatePage(Struct, frozen=True):
    """One page of a compact group's latest values, in key order, as of `last_sequence`."""

    entries: list[MessageInfo]
    last_sequence: int
    next_after: str | None = None


class Receipts(Struct, frozen=True):
    """Who has acknowledged a message. `pending` is one page of the peers that were owed it and have not."""

    owed_count: int
    acknowledged_count: int
    pending: list[str]
    next_after: str | None = None


class GroupSummary(Struct, frozen=True, rename={"is_deleted": "deleted"}):
    """A group in a list. `send_rate` is in sends per second, and is set only when the list is sorted by it."""

    name: str
    member_count: int
    last_sequence: int
    retained_message_count: int = 0
    retained_bytes: int = 0
    history_bytes: int = 0
    idempotency_key_bytes: int = 0
    is_deleted: bool = False
    send_rate: int | None = None


class GroupPage(Struct, frozen=True):
    """One page of the cluster's groups."""

    groups: list[GroupSummary]
    next_after: str | None = None
