"""Coalesces acks, and remembers them for a node that crashed before it reported them to their shards."""

from ._connection import Connection
from ._frames import encode_command


class AckTable:
    """The highest ack of each group."""

    def __init__(self) -> None:
        self._sequences: dict[str, int] = {}
        self._unsent_groups: set[str] = set()

    def record_ack(self, group: str, sequence: int) -> None:
        last_sequence = self._sequences.get(group, 0)
        if sequence > last_sequence:
            if last_sequence == 0:
                # A name that cannot be encoded fails in the caller, instead of in every later write.
                encode_command({"group": group})
            self._sequences[group] = sequence
            self._unsent_groups.add(group)

    def mark_all_unsent(self) -> None:
        self._unsent_groups = set(self._sequences)

    def write_acks(self, connection: Connection) -> None:
        for group in self._unsent_groups:
            connection.write_frame(encode_command({"op": "ack", "group": group, "sequence": self._sequences[group]}))
        self._unsent_groups.clear()
