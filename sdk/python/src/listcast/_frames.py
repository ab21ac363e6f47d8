"""The JSON codec."""

from collections.abc import Mapping
from typing import Any

from msgspec import Struct, ValidationError, json

from ._errors import RefusedError
from ._types import Event, GroupInfo, GroupPage, MemberPage, MessagePage, Receipts, StatePage, UnreadCount


class ResultFrame(Struct, tag="result", gc=False):
    """A result. The call that `id` names decodes the other fields."""

    id: int | None = None


class ErrorFrame(Struct, tag="error"):
    code: str
    outcome: str
    message: str
    id: int | None = None
    last_sequence: int | None = None
    # The refused ack, if it had no ID.
    group: str = ""
    sequence: int = 0


class LeftConfirmed(Struct, tag="left_confirmed"):
    """No event of `group` up to `event_id` will be repeated."""

    group: str
    event_id: int


class Release(Struct, tag="release"):
    """Asks a shared subscriber to release `group`."""

    group: str


class FrameType(Struct):
    type: str


class UnreadCounts(Struct):
    groups: list[UnreadCount]


class ScalarResult(Struct, gc=False):
    """The fields of all results that have one value."""

    sequence: int = 0
    first_sequence: int = 0
    last_sequence: int = 0
    session: str = ""
    cluster_id: str = ""
    clock_us: int | None = None
    start_id: str | None = None


FRAME_TYPES = frozenset(
    [
        "result",
        "error",
        "message",
        "transient",
        "gap",
        "joined",
        "left",
        "left_confirmed",
        "release",
    ]
)
Frame = Event | LeftConfirmed | Release | ResultFrame | ErrorFrame
FRAME_DECODER: json.Decoder[Frame] = json.Decoder(Frame)

decode_scalar_result = json.Decoder(ScalarResult).decode
decode_group_info = json.Decoder(GroupInfo).decode
decode_member_page = json.Decoder(MemberPage).decode
decode_message_page = json.Decoder(MessagePage).decode
decode_state_page = json.Decoder(StatePage).decode
decode_receipts = json.Decoder(Receipts).decode
decode_group_page = json.Decoder(GroupPage).decode


def encode_command(command: Mapping[str, object]) -> bytes:
    """Encodes `command`, with `bytes` values as base64."""
    try:
        return json.encode(command)
    except UnicodeEncodeError as error:
        raise RefusedError("invalid_request", f"a string of the request is not valid Unicode: {error}") from error


def decode_frame(text: bytes) -> Frame | None:
    """Returns None for a frame type of a newer node. Raises `msgspec.DecodeError` for a malformed frame."""
    try:
        return FRAME_DECODER.decode(text)
    except ValidationError:
        if json.decode(text, type=FrameType).type in FRAME_TYPES:
            raise
        return None


def decode_nothing(_text: bytes) -> None:
    return None


def decode_sequence(text: bytes) -> int:
    return decode_scalar_result(text).sequence


def decode_first_sequence(text: bytes) -> int:
    return decode_scalar_result(text).first_sequence


def decode_last_sequence(text: bytes) -> int:
    return decode_scalar_result(text).last_sequence


def decode_unread_counts(text: bytes) -> list[UnreadCount]:
    return json.decode(text, type=UnreadCounts).groups


def decode_document(text: bytes) -> dict[str, Any]:
    return {name: value for name, value in json.decode(text).items() if name not in ("type", "id")}
