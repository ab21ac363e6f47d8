"""Where a client connects, and its limits."""

import json
import re
from dataclasses import dataclass, field
from pathlib import Path

from ._errors import RefusedError

ADDRESS_PATTERN = re.compile(r"(?:(?:http|ws)(s?)://)?([^/\s]+?)(?::(\d+))?(?:/v1/stream)?/?")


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
    ca_file: Path | None = None


Target = Credentials | Path


def load_credentials(target: Target) -> Credentials:
    """Returns the credentials of `target`, with the address as a `ws://` or `wss://` URL without a path."""
    credentials = read_data_directory(target) if isinstance(target, Path) else target
    match = ADDRESS_PATTERN.fullmatch(credentials.address.strip())
    if match is None or not (match[1] or match[3]) or int(match[3] or 0) > 65535:
        message = "address must be HOST:PORT or an http://, https://, ws:// or wss:// URL with a port"
        raise RefusedError("invalid_request", f"{message}, got {credentials.address!r}")
    if credentials.ca_file is not None and not match[1]:
        message = f"ca_file needs an https:// or wss:// address, got {credentials.address!r}"
        raise RefusedError("invalid_request", message)
    url = f"{'wss' if match[1] else 'ws'}://{match[2]}:{match[3] or 443}"
    return Credentials(url, credentials.token.removeprefix("\ufeff").strip(), credentials.ca_file)


def is_unstarted_copy(data_directory: Path, original: str) -> bool:
    """Returns whether the addresses in `data_directory` would lead to the node in `original`."""
    try:
        is_other_node = (data_directory / "identity.key").exists() and not data_directory.samefile(original)
        return is_other_node and Path(original, "api.token").read_bytes() == (data_directory / "api.token").read_bytes()
    except OSError:
        return False


def read_data_directory(data_directory: Path) -> Credentials:
    try:
        addresses = json.loads((data_directory / "addresses.json").read_bytes())
        if "data_directory" in addresses and is_unstarted_copy(data_directory, addresses["data_directory"]):
            raise ValueError(f"they are copies of those in {addresses['data_directory']}")
        address = addresses["local_api" if "local_api" in addresses else "api"]
        return Credentials(str(address), (data_directory / "api.token").read_text("utf-8"))
    except (OSError, ValueError, KeyError, TypeError) as error:
        message = f"cannot read the files that a running node writes to {data_directory}: {error}"
        raise RefusedError("unavailable", message) from error
