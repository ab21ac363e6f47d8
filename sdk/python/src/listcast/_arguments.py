"""Checks the arguments of a call. The JSON encoder alone would convert a wrong type, such as a `Decimal`, to text."""

from collections.abc import Iterable, Mapping

from ._errors import RefusedError

MAX_NAME_BYTES = 255
FIELD_TYPES: dict[str, type] = {
    **dict.fromkeys(["op", "group", "peer", "idempotency_key", "cluster_id", "key", "prefix", "member", "sort"], str),
    **dict.fromkeys(
        ["sequence", "limit", "expected_sequence", "retention_ms", "max_bytes", "history_ms", "wait_ms"], int
    ),
    **dict.fromkeys(["open", "admin", "takeover", "compact", "shared", "create", "public", "leased"], bool),
}


def check_type(name: str, value: object, expected_type: type) -> None:
    if not isinstance(value, expected_type) or (expected_type is int and isinstance(value, bool)):
        raise TypeError(f"{name} must be {expected_type.__name__}, got {type(value).__name__}")


def create_command(**fields: object) -> dict[str, object]:
    """Returns the `fields` that are not None, after checking their types."""
    command = {name: value for name, value in fields.items() if value is not None or name == "group"}
    for name, value in command.items():
        check_type(name, value, FIELD_TYPES.get(name, object))
    return command


def convert_payload(payload: object) -> bytes:
    if isinstance(payload, str):
        try:
            return payload.encode()
        except UnicodeEncodeError as error:
            raise RefusedError("invalid_request", f"payload is not valid Unicode: {error}") from error
    if isinstance(payload, (bytes, bytearray, memoryview)):
        return bytes(payload)
    raise TypeError(f"payload must be bytes, bytearray, memoryview or str, got {type(payload).__name__}")


def list_peers(name: str, peers: Iterable[str]) -> list[str]:
    if isinstance(peers, str):
        raise TypeError(f"{name} must be an iterable of peer IDs, got one str")
    peer_list = list(peers)
    for peer in peer_list:
        check_type(f"each of {name}", peer, str)
    return peer_list


def check_position(group: str, sequence: int) -> None:
    """Checks an ack or a cursor, whose frame is written later and has no answer that could refuse it."""
    check_type("group", group, str)
    if not isinstance(sequence, int) or isinstance(sequence, bool) or not 0 <= sequence < 1 << 64:
        raise RefusedError("invalid_request", f"sequence must be an unsigned 64-bit integer, got {sequence!r}")
    try:
        byte_count = len(group.encode())
    except UnicodeEncodeError:
        byte_count = 0
    if not 1 <= byte_count <= MAX_NAME_BYTES:
        raise RefusedError(
            "invalid_request", f"group must be 1 to {MAX_NAME_BYTES} bytes of UTF-8, got {group[:300]!r}"
        )


def check_cursors(cursors: Mapping[str, int]) -> None:
    check_type("cursors", cursors, Mapping)
    for group, cursor in cursors.items():
        check_position(group, cursor)
