"""Payloads, events, and their comparison with what was saved."""

import base64
import os
from collections.abc import Iterable
from typing import Any

# A JSON object of the API: a request, an answer or an event.
Item = dict[str, Any]
# Payloads by group and sequence.
Messages = dict[tuple[str, int], bytes]


def generate_peer_id() -> str:
    """Returns the ID of a peer that never connects."""
    return os.urandom(16).hex()


def encode_payload(payload: str | bytes) -> str:
    return base64.b64encode(payload.encode() if isinstance(payload, str) else payload).decode()


def get_messages(events: Iterable[Item]) -> Messages:
    messages = (event for event in events if event["type"] == "message")
    return {(event["group"], event["sequence"]): base64.b64decode(event["payload"]) for event in messages}


def summarize_events(events: Iterable[Item]) -> list[str]:
    """Returns one short string per event, for the message of a failed assertion."""
    names = ("type", "sequence", "first_sequence", "last_sequence", "code", "reason")
    return [" ".join(str(event[name]) for name in names if name in event) for event in events]


def find_delivery_error(events: list[Item], saved: Messages) -> str | None:
    """Describes how `events` differ from the delivery of exactly the messages `saved`.

    A forced recovery skips sequences, so a `lost` gap that covers no saved message is no error.
    """

    def is_skip(gap: Item) -> bool:
        sequences = (sequence for group, sequence in saved if group == gap["group"])
        is_saved_covered = any(gap["first_sequence"] <= sequence <= gap["last_sequence"] for sequence in sequences)
        return gap["reason"] == "lost" and not is_saved_covered

    received = get_messages(events)
    gaps = [event for event in events if event["type"] == "gap" and not is_skip(event)]
    if received == saved and not gaps:
        return None
    missing_keys = sorted(saved.keys() - received.keys())
    wrong_keys = [key for key, payload in received.items() if saved.get(key) != payload]
    return (
        f"of {len(saved)} saved messages, {len(missing_keys)} are missing {missing_keys[:2]}; "
        f"{len(wrong_keys)} deliveries have a payload that was not saved {wrong_keys[:2]}; {len(gaps)} gaps {gaps[:2]}"
    )
