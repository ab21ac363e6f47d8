"""Checks that the payloads of deleted messages leave the files of all nodes."""

import base64
import contextlib
import re
from pathlib import Path

from harness import Node, poll_until

from .records import History, create_payload

# The start of a result of `create_payload`. A shorter one has too few bytes to be found.
PAYLOAD_PATTERN = re.compile(rb":[0-9]+:([0-9a-f]{16})")


def find_payloads(nodes: list[Node], payloads: set[bytes]) -> dict[Path, set[bytes]]:
    found = {}
    for path in (path for node in nodes for path in node.data_directory.rglob("*")):
        with contextlib.suppress(FileNotFoundError, IsADirectoryError):
            found[path] = payloads.intersection(PAYLOAD_PATTERN.findall(path.read_bytes()))
    return {path: matches for path, matches in found.items() if matches}


def check_erasure(history: History, nodes: list[Node], timeout_s: float) -> None:
    calls = [record for record in history.records if record.get("outcome") == "ok"]
    deleted = {(call["group"], call["arguments"]["sequence"]) for call in calls if call["op"] == "delete_message"}
    sends = [call for call in calls if call["op"] == "send" and (call["group"], call["value"]) in deleted]
    texts = (base64.b64decode(create_payload(send["message_id"], send["byte_count"])) for send in sends)
    payloads = {match for text in texts for match in PAYLOAD_PATTERN.findall(text)}
    history.append_record("coverage", maximums={"payloads to erase": len(payloads)})
    if not poll_until(lambda: not find_payloads(nodes, payloads), timeout_s, 5):
        history.record_violation("deleted payload stays", str(find_payloads(nodes, payloads)))
