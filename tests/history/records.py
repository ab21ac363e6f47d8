"""The records of a history, and payloads that identify their message."""

import base64
import contextlib
import hashlib
import json
import lzma
import time
from pathlib import Path
from typing import Any

from harness import encode_payload

# A JSON object with a `time` in seconds, and a `type`: "origin", "call", "event", "device", "fault", "coverage",
# "violation", "succession" or "restored_group".
Record = dict[str, Any]

LIBRARY_KINDS = ("rust", "typescript", "python")
RAW_KINDS = ("raw", "cursorless")
# The message IDs of an empty and of a damaged payload.
REMOVAL_ID, DAMAGED_ID = 0, -1


class History:
    def __init__(self) -> None:
        self.records: list[Record] = []
        self._start_time = time.monotonic()

    def get_time(self) -> float:
        return time.monotonic() - self._start_time

    def append_record(self, record_type: str, **fields: Any) -> Record:
        self.records.append({"type": record_type, "time": self.get_time(), **fields})
        return self.records[-1]

    def record_violation(self, rule: str, detail: str) -> None:
        """Records what the recorder itself has observed."""
        self.append_record("violation", rule=rule, detail=detail)


def save_records(path: Path, records: list[Record]) -> None:
    with lzma.open(path, "wt", preset=1) as file:
        file.writelines(json.dumps(record) + "\n" for record in records)


def load_records(path: Path) -> list[Record]:
    with lzma.open(path, "rt") as file:
        return [json.loads(line) for line in file]


def create_payload(message_id: int, byte_count: int) -> str:
    header = f"{message_id}:{byte_count}:"
    return encode_payload(header + hashlib.shake_128(header.encode()).hexdigest(byte_count // 2))


def parse_message_id(payload: str) -> int:
    if not payload:
        return REMOVAL_ID
    with contextlib.suppress(ValueError):
        message_id, byte_count, _ = base64.b64decode(payload).decode().split(":")
        if payload == create_payload(int(message_id), int(byte_count)):
            return int(message_id)
    return DAMAGED_ID
