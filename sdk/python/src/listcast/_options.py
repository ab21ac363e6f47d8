"""Where a client connects, and its limits."""

import json
import re
from dataclasses import dataclass, field
from pathlib import Path

from ._errors import RefusedError

ADDRESS_PATTERN = re.compile(r"(?:(?:http|ws)://)?([^/\s]+:(\d+))(?:/v1/stream)?/?")


@dataclass(frozen=True, kw_only=True)
class Limits:
    """The timeouts, in seconds, and the limits of a client."""

    timeout: float = 10.0
    """The timeout of an operation that sets none."""
    connect_timeout: float = 10.0
    """The time for which `connect` retries."""
    ack_delay: float = 0.5
    """The longest time for which an ack waits to share a write."""
    max_pending_operations: int = 1 << 18
    """The number of unresolved operations beyond which a call is refused as `overloaded`."""
    max_pending_bytes: int = 256 << 20
    """The encoded size of unresolved operations beyond which a call is refused as `overloaded`."""
    subscription_window_bytes: int = 256 << 10
    """The size of the events that the node may send ahead of the application."""
    acks_membership_events: bool = True
    """Whether reading a membership event acknowledges it. Otherwise it needs `ack_message`."""


@dataclass(frozen=True)
class Credentials:
    """The API's address and its bearer token."""

    address: str
    token: str = field(repr=False)


Target = Credentials | Path


def load_credentials(target: Target) -> Credentials:
    """Returns the credentials of `target`, with the address as `HOST:PORT`."""
    credentials = read_data_directory(target) if isinstance(target, Path) else target
    match = ADDRESS_PATTERN.fullmatch(credentials.address.strip())
    if match is None or int(match[2]) > 65535:
        message = f"address must be HOST:PORT or an http:// or ws:// URL with a port, got {credentials.address!r}"
        raise RefusedError("invalid_request", message)
    return Credentials(match[1], credentials.token.removeprefix("\ufeff").strip())


def read_data_directory(data_directory: Path) -> Credentials:
    try:
        address = json.loads((data_directory / "addresses.json").read_bytes())["api"]
        return Credentials(str(address), (data_directory / "api.token").read_text("utf-8"))
    except (OSError, ValueError, KeyError, TypeError) as error:
        message = f"cannot read the files that a running node writes to {data_directory}: {error}"
        raise RefusedError("unavailable", message) from error
