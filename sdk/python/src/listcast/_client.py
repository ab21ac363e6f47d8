"""The application's handle."""

from asyncio import Future
from collections.abc import Iterable, Mapping
from os import PathLike
from pathlib import Path
from typing import Any, Self

from . import _frames
from ._driver import Driver, start_driver
from ._errors import RefusedError
from ._options import Credentials, Limits, Target
from ._subscription import Subscription
from ._types import GroupInfo, MemberPage


class Client:
    """A connection to one node, for one event loop. Create it with `connect`.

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

    def send(
        self,
        group: str,
        payload: bytes | bytearray | memoryview | str,
        *,
        idempotency_key: str | None = None,
        timeout: float | None = None,
    ) -> Future[int]:
        """Sends a message and returns its sequence once it is saved. A string is sent as UTF-8.

        With `idempotency_key`, it takes effect at most once per key, also across restarts of the application.
        """
        data = payload.encode() if isinstance(payload, str) else payload
        command: dict[str, object] = {"op": "send", "group": group, "payload": data}
        if idempotency_key is not None:
            command["idempotency_key"] = idempotency_key
        return self._driver.start_call("write", command, timeout, _frames.decode_sequence)

    def create_group(
        self, group: str, *, members: Iterable[str] = (), is_open: bool = False, timeout: float | None = None
    ) -> Future[int]:
        """Creates a group and returns the sequence of its first message. This peer is a member only if it is listed."""
        command: dict[str, object] = {"op": "create", "group": group, "members": list(members), "open": is_open}
        return self._driver.start_call("write", command, timeout, _frames.decode_first_sequence)

    def delete_group(self, group: str, *, timeout: float | None = None) -> Future[int]:
        """Deletes a group and returns the sequence of its last message."""
        return self._driver.start_call("write", {"op": "delete", "group": group}, timeout, _frames.decode_last_sequence)

    def join(self, group: str, *, peer: str | None = None, timeout: float | None = None) -> Future[int]:
        """Adds `peer`, by default this peer, and returns the first sequence that it receives."""
        command: dict[str, object] = {"op": "join", "group": group, "peer": peer}
        return self._driver.start_call("write", command, timeout, _frames.decode_first_sequence)

    def leave(self, group: str, *, peer: str | None = None, timeout: float | None = None) -> Future[int]:
        """Removes `peer`, by default this peer, and returns the last sequence that it receives."""
        command: dict[str, object] = {"op": "leave", "group": group, "peer": peer}
        return self._driver.start_call("write", command, timeout, _frames.decode_last_sequence)

    def set_admin(self, group: str, peer: str, is_admin: bool, *, timeout: float | None = None) -> Future[None]:
        """Grants or revokes the admin role of `peer`."""
        command: dict[str, object] = {"op": "set_admin", "group": group, "peer": peer, "admin": is_admin}
        return self._driver.start_call("write", command, timeout, _frames.decode_nothing)

    def describe_group(self, group: str, *, timeout: float | None = None) -> Future[GroupInfo]:
        """Reads a group's summary."""
        return self._driver.start_call("read", {"op": "show", "group": group}, timeout, _frames.decode_group_info)

    def list_members(
        self, group: str, *, after: str | None = None, limit: int = 1000, timeout: float | None = None
    ) -> Future[MemberPage]:
        """Reads up to `limit` members whose peer IDs follow `after`."""
        command: dict[str, object] = {"op": "members", "group": group, "after": after, "limit": limit}
        return self._driver.start_call("read", command, timeout, _frames.decode_member_page)

    async def subscribe(self, *, cursors: Mapping[str, int] | None = None, takeover: bool = False) -> Subscription:
        """Starts the peer's subscription. A group resumes after its entry in `cursors`, else after its last ack.

        With `takeover`, it ends an existing subscription instead of being refused.
        """
        return Subscription(self._driver, await self._driver.start_subscription(cursors or {}, takeover))

    def ack(self, group: str, sequence: int) -> None:
        """Acknowledges `group` up to `sequence`. The ack is written within `ack_delay`, and after each reconnect."""
        if not isinstance(sequence, int) or not 0 <= sequence < 1 << 64:
            raise RefusedError("invalid_request", f"sequence must be an unsigned 64-bit integer, got {sequence!r}")
        self._driver.record_ack(group, sequence)

    def ack_durably(self, group: str, sequence: int, *, timeout: float | None = None) -> Future[None]:
        """Acknowledges like `ack`, and completes once the cursor is replicated."""
        command: dict[str, object] = {"op": "ack", "group": group, "sequence": sequence}
        return self._driver.start_call("idempotent", command, timeout, _frames.decode_nothing)

    def get_status(self, *, timeout: float | None = None) -> Future[dict[str, Any]]:
        """Reads the object of `GET /v1/status`."""
        return self._driver.start_call("local", {"op": "status"}, timeout, _frames.decode_document)

    def get_cluster_status(self, *, timeout: float | None = None) -> Future[dict[str, Any]]:
        """Reads the object of `GET /v1/cluster`."""
        return self._driver.start_call("read", {"op": "cluster"}, timeout, _frames.decode_document)

    async def close(self) -> None:
        """Ends the subscription, refuses new operations, waits for unresolved ones, writes the acks and disconnects."""
        await self._driver.close()

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *_exception_info: object) -> None:
        await self.close()


async def connect(
    address: str | None = None,
    token: str | None = None,
    *,
    data_directory: str | PathLike[str] | None = None,
    limits: Limits | None = None,
) -> Client:
    """Connects to a node. It need not be admitted yet: operations wait for that within their timeouts.

    Pass either `address` (`HOST:PORT` or an `http://` or `ws://` URL) and `token`, or the node's `data_directory`. Each
    connection attempt reads the directory, so the client follows a node that restarts on another port.
    """
    target: Target
    if address is not None and token is not None and data_directory is None:
        target = Credentials(address, token)
    elif address is None and token is None and data_directory is not None:
        target = Path(data_directory)
    else:
        raise TypeError("connect needs either address and token, or data_directory")
    return Client(await start_driver(target, limits or Limits()))
