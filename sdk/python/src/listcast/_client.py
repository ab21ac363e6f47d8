"""The application's handle."""

from collections.abc import Iterable, Mapping
from os import PathLike
from pathlib import Path
from typing import Any, Literal, Self, overload

from . import _frames
from ._arguments import check_cursors, check_position, check_type, convert_payload, create_command, list_peers
from ._calls import MAX_TIMEOUT
from ._driver import Driver
from ._errors import RefusedError
from ._future import OperationFuture
from ._handshake import open_first_connection
from ._options import Credentials, Limits, Target
from ._subscription import Subscription
from ._types import (
    ConnectionState,
    Event,
    Gap,
    GroupInfo,
    GroupPage,
    LongAbsence,
    MemberPage,
    Message,
    MessagePage,
    Receipts,
    StateListener,
    StatePage,
    Transient,
    UnreadCount,
)


class Client:
    """A connection to one node. Create it with `connect`, and keep that event loop running.

    Any thread or event loop may call and await the operations. `subscribe`, `close` and the subscription need the event
    loop of `connect`.

    An operation is queued when its method is called, not when its future is awaited, so call order is effect order,
    and cancelling the future does not cancel it. The future returns if the operation is acknowledged, and otherwise
    raises `RefusedError` or `UnknownOutcomeError`. `timeout` is in seconds, and replaces `Limits.timeout`.
    """

    def __init__(self, driver: Driver) -> None:
        self._driver = driver

    @property
    def peer_id(self) -> str:
        """The node's peer ID."""
        return self._driver.peer_id

    @property
    def cluster_id(self) -> str | None:
        """The ID of the cluster that sequences and cursors belong to, once the client has been `connected`."""
        return self._driver.cluster_id

    @property
    def connection_state(self) -> ConnectionState:
        """Whether operations reach an admitted node."""
        return self._driver.state

    @overload
    def send(
        self,
        group: str,
        payload: bytes | bytearray | memoryview | str,
        *,
        idempotency_key: str | None = None,
        key: str | None = None,
        expected_sequence: int | None = None,
        leased: bool = False,
        durable: Literal[True] = True,
        timeout: float | None = None,
    ) -> OperationFuture[int]: ...

    @overload
    def send(
        self,
        group: str,
        payload: bytes | bytearray | memoryview | str,
        *,
        durable: Literal[False],
        timeout: float | None = None,
    ) -> OperationFuture[None]: ...

    def send(
        self,
        group: str,
        payload: bytes | bytearray | memoryview | str,
        *,
        idempotency_key: str | None = None,
        key: str | None = None,
        expected_sequence: int | None = None,
        leased: bool = False,
        durable: bool = True,
        timeout: float | None = None,
    ) -> OperationFuture[Any]:
        """Sends a message and returns its sequence once it is saved. A string is sent as UTF-8.

        With `idempotency_key`, it takes effect at most once per key, also across restarts of the application. In a
        compact group, it replaces the value of `key`. It is refused as `sequence_conflict` if `expected_sequence` is
        given, and is not the group's last sequence plus 1. With `leased`, `key` is removed when this peer leaves.

        With `durable=False`, nothing is saved or returned. The live members get a `Transient` at most once.
        """
        check_type("group", group, str)
        command: dict[str, object] = {"op": "send", "group": group, "payload": convert_payload(payload)}
        if (idempotency_key, key, expected_sequence) != (None, None, None):
            command |= create_command(idempotency_key=idempotency_key, key=key, expected_sequence=expected_sequence)
        if leased:
            command |= create_command(leased=leased)
        if durable is not True:
            check_type("durable", durable, bool)
            return self._driver.start_call("write", command | {"durable": False}, timeout, _frames.decode_nothing)
        return self._driver.start_call("write", command, timeout, _frames.decode_sequence)

    def create_group(
        self,
        group: str,
        *,
        members: Iterable[str] = (),
        is_open: bool = False,
        is_compact: bool = False,
        is_public: bool = False,
        admins: Iterable[str] = (),
        retention_ms: int | None = None,
        max_bytes: int | None = None,
        history_ms: int = 0,
        timeout: float | None = None,
    ) -> OperationFuture[int]:
        """Creates a group and returns the sequence of its first message. This peer is a member only if it is listed.

        A peer is an ID or `"self"`. `admins` are those besides this peer. See `update_group` for the settings.
        """
        command = create_command(op="create", group=group, open=is_open, compact=is_compact, public=is_public or None)
        command |= create_command(retention_ms=retention_ms, max_bytes=max_bytes, history_ms=history_ms)
        command |= {"members": list_peers("members", members), "admins": list_peers("admins", admins)}
        return self._driver.start_call("write", command, timeout, _frames.decode_first_sequence)

    def update_group(
        self,
        group: str,
        *,
        retention_ms: int | Literal["default"] | None = None,
        max_bytes: int | Literal["default"] | None = None,
        history_ms: int | None = None,
        is_public: bool | None = None,
        timeout: float | None = None,
    ) -> OperationFuture[None]:
        """Changes the settings that are not None.

        A member that makes no progress for `retention_ms` gets a gap. Sends are refused at `max_bytes` retained bytes.
        Messages stay readable for `history_ms` although nobody is owed them. With `is_public`, any peer may send and
        read without joining.
        """
        command = create_command(op="update", group=group, history_ms=history_ms, public=is_public)
        for name, value in {"retention_ms": retention_ms, "max_bytes": max_bytes}.items():
            command |= {name: None} if value == "default" else create_command(**{name: value})
        return self._driver.start_call("write", command, timeout, _frames.decode_nothing)

    def purge_group(self, group: str, *, timeout: float | None = None) -> OperationFuture[int]:
        """Drops the backlog and returns the last sequence. Each member that was owed some of it gets a gap."""
        command = create_command(op="purge", group=group)
        return self._driver.start_call("write", command, timeout, _frames.decode_last_sequence)

    def delete_message(self, group: str, sequence: int, *, timeout: float | None = None) -> OperationFuture[None]:
        """Deletes a retained message, as its sender or an admin. It stays as one with `is_deleted` and no payload."""
        command = create_command(op="delete_message", group=group, sequence=sequence)
        return self._driver.start_call("write", command, timeout, _frames.decode_nothing)

    def delete_group(self, group: str, *, timeout: float | None = None) -> OperationFuture[int]:
        """Deletes a group and returns the sequence of its last message."""
        return self._driver.start_call(
            "write", create_command(op="delete", group=group), timeout, _frames.decode_last_sequence
        )

    def join(
        self,
        group: str,
        *,
        peer: str | None = None,
        create: bool = False,
        is_open: bool | None = None,
        is_compact: bool | None = None,
        is_public: bool | None = None,
        retention_ms: int | None = None,
        max_bytes: int | None = None,
        history_ms: int | None = None,
        timeout: float | None = None,
    ) -> OperationFuture[int]:
        """Adds `peer`, by default this peer, and returns the first sequence that it receives.

        With `create`, a group that does not exist is first created with the other options. It is open by default.
        """
        command = create_command(op="join", group=group, peer=peer, create=create or None)
        command |= create_command(open=is_open, compact=is_compact, public=is_public)
        command |= create_command(retention_ms=retention_ms, max_bytes=max_bytes, history_ms=history_ms)
        return self._driver.start_call("write", command, timeout, _frames.decode_first_sequence)

    def leave(self, group: str, *, peer: str | None = None, timeout: float | None = None) -> OperationFuture[int]:
        """Removes `peer`, by default this peer, and returns the last sequence that it receives."""
        command = create_command(op="leave", group=group, peer=peer)
        return self._driver.start_call("write", command, timeout, _frames.decode_last_sequence)

    def set_admin(
        self, group: str, peer: str, is_admin: bool, *, timeout: float | None = None
    ) -> OperationFuture[None]:
        """Grants or revokes the admin role of `peer`."""
        command = create_command(op="set_admin", group=group, peer=peer, admin=is_admin)
        return self._driver.start_call("write", command, timeout, _frames.decode_nothing)

    def replace_admins(
        self,
        group: str,
        admins: Iterable[str],
        *,
        expected_admins: Iterable[str] | None = None,
        timeout: float | None = None,
    ) -> OperationFuture[None]:
        """Replaces all admins in one step. It is refused as `admins_conflict` if they differ from `expected_admins`."""
        expected = None if expected_admins is None else list_peers("expected_admins", expected_admins)
        command = create_command(
            op="replace_admins", group=group, admins=list_peers("admins", admins), expected_admins=expected
        )
        return self._driver.start_call("write", command, timeout, _frames.decode_nothing)

    def describe_group(self, group: str, *, timeout: float | None = None) -> OperationFuture[GroupInfo]:
        """Reads a group's summary."""
        return self._driver.start_call(
            "read", create_command(op="show", group=group), timeout, _frames.decode_group_info
        )

    def describe_backlog(self, group: str, *, timeout: float | None = None) -> OperationFuture[GroupInfo]:
        """Like `describe_group`, also for a deleted group that still stores something, and with absent holders."""
        return self._driver.start_call(
            "read", create_command(op="backlog", group=group), timeout, _frames.decode_group_info
        )

    def list_members(
        self, group: str, *, after: str | None = None, limit: int = 1000, timeout: float | None = None
    ) -> OperationFuture[MemberPage]:
        """Reads up to `limit` members whose peer IDs follow `after`."""
        command = create_command(op="members", group=group, after=after, limit=limit)
        return self._driver.start_call("read", command, timeout, _frames.decode_member_page)

    def read_messages(
        self,
        group: str,
        *,
        after: int = 0,
        before: int | Literal["latest"] | None = None,
        limit: int = 100,
        timeout: float | None = None,
    ) -> OperationFuture[MessagePage]:
        """Reads up to `limit` retained messages that follow the sequence `after`. It moves no cursor.

        With `before`, it reads the newest ones before that sequence, also in ascending order.
        """
        if before not in (None, "latest"):
            check_type("before", before, int)
        command = create_command(op="messages", group=group, after=after, before=before, limit=limit)
        return self._driver.start_call("read", command, timeout, _frames.decode_message_page)

    def count_unread(
        self, cursors: Mapping[str, int | None], *, timeout: float | None = None
    ) -> OperationFuture[list[UnreadCount]]:
        """Counts the messages after each group's cursor, in name order. None stands for this peer's replicated ack."""
        check_type("cursors", cursors, Mapping)
        check_cursors({group: 0 if cursor is None else cursor for group, cursor in cursors.items()})
        command = create_command(
            op="unread_counts",
            cursors={group: cursor for group, cursor in cursors.items() if cursor is not None},
            groups=[group for group, cursor in cursors.items() if cursor is None],
        )
        return self._driver.start_call("read", command, timeout, _frames.decode_unread_counts)

    def read_state(
        self, group: str, *, after: str | None = None, limit: int = 1000, timeout: float | None = None
    ) -> OperationFuture[StatePage]:
        """Reads the latest values of up to `limit` keys of a compact group that follow the key `after`."""
        check_type("after", after or "", str)
        command = create_command(op="state", group=group, after=after, limit=limit)
        return self._driver.start_call("read", command, timeout, _frames.decode_state_page)

    def get_receipts(
        self,
        group: str,
        sequence: int,
        *,
        wait: float = 0,
        after: str | None = None,
        limit: int = 1000,
        timeout: float | None = None,
    ) -> OperationFuture[Receipts]:
        """Reads who has yet to acknowledge a message, after waiting up to `wait` seconds until nobody has."""
        if not 0 <= wait <= MAX_TIMEOUT:
            raise RefusedError("invalid_request", f"wait must be 0 to {MAX_TIMEOUT} s, got {wait}")
        command = create_command(op="receipts", group=group, sequence=sequence, after=after, limit=limit)
        return self._driver.start_call("read", command, timeout, _frames.decode_receipts, wait)

    def list_groups(
        self,
        *,
        prefix: str = "",
        member: str | None = None,
        sort: Literal["name", "backlog", "owed", "rate"] = "name",
        after: str | None = None,
        limit: int = 1000,
        timeout: float | None = None,
    ) -> OperationFuture[GroupPage]:
        """Reads one page of the cluster's groups whose names start with `prefix`, and that have `member`."""
        command = create_command(op="groups", prefix=prefix, member=member, sort=sort, after=after, limit=limit)
        return self._driver.start_call("read", command, timeout, _frames.decode_group_page)

    async def subscribe(
        self,
        *,
        prefix: str = "",
        cursors: Mapping[str, int] | None = None,
        takeover: bool = False,
        cluster_id: str | None = None,
        shared: bool = False,
    ) -> Subscription:
        """Subscribes to the peer's groups whose names start with `prefix`.

        A group resumes after its entry in `cursors`, else after its last ack. With `takeover`, it ends the
        subscriptions whose prefixes overlap instead of being refused. With `cluster_id`, the cluster that
        `cursors` came from, it is refused in any other cluster. `shared` subscribers divide the groups among them.
        A cursor does not acknowledge the messages that this client has already delivered.
        """
        check_cursors(cursors or {})
        if shared and cursors:
            raise TypeError("a shared subscription takes no cursors: each group resumes after its last ack")
        options = create_command(prefix=prefix or None, takeover=takeover, cluster_id=cluster_id, shared=shared)
        return Subscription(self._driver, await self._driver.start_subscription(cursors or {}, options))

    def ack_message(self, event: Event) -> None:
        """Marks one message or gap as processed. The group's cursor advances only over those that all are.

        It does nothing for other events, which the client acknowledges by itself, unless
        `Limits.acks_membership_events` is False.
        """
        if isinstance(event, Message):
            self._driver.record_processed(event.group, event.sequence, event.sequence)
        elif isinstance(event, Gap):
            self._driver.record_processed(event.group, event.first_sequence, event.last_sequence)
        elif isinstance(event, Transient):
            pass
        elif not isinstance(event, Event):
            raise TypeError(f"event must be an event of the subscription, got {type(event).__name__}")
        elif not self._driver.limits.acks_membership_events:
            self._driver.ack_event(event.group, 0 if isinstance(event, LongAbsence) else event.event_id)

    def ack(self, group: str, sequence: int) -> None:
        """Acknowledges all messages of `group` up to `sequence`. Concurrent handlers need `ack_message` instead.

        A `sequence` beyond the group's last one has no effect: the refusal is logged, and `close` raises it.
        """
        check_position(group, sequence)
        self._driver.record_processed(group, 0, sequence)

    def ack_durably(self, group: str, sequence: int, *, timeout: float | None = None) -> OperationFuture[None]:
        """Acknowledges like `ack`, and completes once the cursor is replicated."""
        check_type("group", group, str)
        check_type("sequence", sequence, int)
        return self._driver.start_durable_ack(group, sequence, timeout)

    def get_status(self, *, timeout: float | None = None) -> OperationFuture[dict[str, Any]]:
        """Reads the object of `GET /v1/status`."""
        return self._driver.start_call("local", create_command(op="status"), timeout, _frames.decode_document)

    def get_cluster_status(self, *, timeout: float | None = None) -> OperationFuture[dict[str, Any]]:
        """Reads the object of `GET /v1/cluster`."""
        return self._driver.start_call("read", create_command(op="cluster"), timeout, _frames.decode_document)

    async def close(self) -> None:
        """Ends the subscription, refuses new operations, waits for unresolved ones, saves the acks and disconnects.

        Raises `UnknownOutcomeError` if the acks are not replicated within the timeout, and `RefusedError` if one was
        refused. Within that timeout it also waits for the acks of a shared subscription's running handlers.
        """
        await self._driver.close(awaits_handlers=True)

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, exception_type: object, *_exception_info: object) -> None:
        if not self._driver.has_reported_close_error:
            await self._driver.close(awaits_handlers=exception_type is None)


async def connect(
    address: str | None = None,
    token: str | None = None,
    *,
    data_directory: str | PathLike[str] | None = None,
    ca_file: str | PathLike[str] | None = None,
    limits: Limits | None = None,
    on_state_change: StateListener | None = None,
) -> Client:
    """Connects to a node. It need not be admitted yet: operations wait for that within their timeouts.

    Pass either `address` (`HOST:PORT` or a URL) and `token`, or the node's `data_directory`. Each connection attempt
    reads the directory, so the client follows a node that restarts on another port. An `https://` or `wss://` address
    selects TLS, which trusts the certificates in the PEM file `ca_file`, or else those of the system.
    `on_state_change` receives each new `Client.connection_state` and its cause.
    """
    target: Target
    if address is not None and token is not None and data_directory is None:
        check_type("address", address, str)
        check_type("token", token, str)
        target = Credentials(address, token, None if ca_file is None else Path(ca_file))
    elif address is None and token is None and data_directory is not None:
        target = Path(data_directory)
    else:
        raise TypeError("connect needs either address and token, or data_directory")
    limits = limits or Limits()
    return Client(Driver(target, limits, await open_first_connection(target, limits), on_state_change))
