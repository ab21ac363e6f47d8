"""The state of a scenario, and its requests."""

import base64
import contextlib
import json
import random
import time
from collections import Counter

from harness import Stream

from .hash_collisions import create_colliding_peer_id, find_colliding_names
from .state import OVERHEAD_BYTES, GroupModel, OwedEvent

LONG_MS = 36_000_000
WAIT_TIMEOUT_S = 40


class MismatchError(AssertionError):
    """The cluster has contradicted the model."""


class UnknownOutcomeError(Exception):
    """An operation has ended as unknown, so the scenario cannot continue."""


def check(condition, description):
    if not condition:
        raise MismatchError(description)


def shorten(value):
    def convert(item):
        if isinstance(item, dict):
            if len(item.get("backlog_holders", [])) > 8:
                item = item | {"backlog_holders": [holder["owed_message_count"] for holder in item["backlog_holders"]]}
            if "sender" in item and "payload" in item and "type" not in item:
                return f"{item['sequence']}/{item.get('key', '')}{'' if item['payload'] else '(empty)'}"
            return {name: entry[:8] if name == "payload" else convert(entry) for name, entry in item.items()}
        if isinstance(item, list | tuple):
            return (
                [convert(entry) for entry in item]
                if len(item) < 60
                else [*map(convert, item[:3]), f"{len(item)} in all"]
            )
        return repr(item[:8]) if isinstance(item, bytes) else item

    with contextlib.suppress(TypeError):
        return json.dumps(convert(value), separators=(",", ":")).replace('"', "")
    return repr(value)


class Calls:
    """`nodes` are the peers that act, and `get_operator` returns a further one that always runs."""

    def __init__(self, seed, prefix, nodes, get_operator, has_collisions=False):
        self.random, self.prefix, self.get_operator = random.Random(seed), prefix, get_operator
        self.nodes = {node.peer_id: node for node in nodes}
        self.absent_peer_ids = [self.random.randbytes(16).hex() for _ in range(3)]
        names = [f"{prefix}{suffix}" for suffix in "ab"]
        if has_collisions:
            names = find_colliding_names(prefix, self.random.choice([28, 28, 34]))
            targets = [self.random.choice([*self.nodes, self.absent_peer_ids[0]])] * 2 + self.random.sample(
                list(self.nodes), 2
            )
            self.absent_peer_ids[1:] = [create_colliding_peer_id(peer, self.random) for peer in targets]
        self.peer_ids = [*self.nodes, *self.absent_peer_ids]
        # The model treats each crowd as one peer: its absent peers join and leave together.
        sizes = self.random.choice([[], [], [70], [300], [300, 300], [1100, 260]])
        crowds = ([self.random.randbytes(16).hex() for _ in range(size)] for size in sizes)
        self.crowds = {crowd[0]: crowd for crowd in crowds}
        # For each open subscription, the events that it has passed, and the answer fields that acknowledge them.
        self.subscriptions: dict[str, dict[OwedEvent, dict | None]] = {}
        self.has_aged = self.may_get_long_absence = False
        self.labels = {
            peer: f"P{index}" if peer in self.nodes else f"G{index}" for index, peer in enumerate(self.peer_ids)
        }
        self.groups = [GroupModel(name) for name in names]
        self.streams, self.log, self.counts = {}, [], Counter()
        self.may_skip, self.skip_floor = False, 0
        # With one payload size, `retained_bytes` is exact.
        self.payload_bytes = self.random.choice([None, 20, 300, 2000])
        self.has_expiry = self.random.random() < 0.6
        self.payload_count, self.last_recall_time = 0, 0.0
        self.quota_bytes = None
        if self.payload_bytes and self.random.random() < 0.4:
            self.quota_bytes = self.random.choice([10, 40]) * (self.payload_bytes + OVERHEAD_BYTES)
        # It has the ID of the scenario's MQTT session, once that has subscribed.
        self.device_ids = []

    def close(self):
        for stream in self.streams.values():
            stream.close()
        self.streams.clear()
        self.subscriptions.clear()

    def expand_crowds(self, peers):
        return sorted(member for peer in peers for member in self.crowds.get(peer, [peer]))

    def format_log(self):
        text = "\n".join(self.log)
        for peer, label in self.labels.items():
            text = text.replace(peer, label)
        return text

    def get_stream(self, peer):
        if peer not in self.streams:
            node = self.nodes[peer] if peer else self.get_operator()
            self.streams[peer] = Stream(node, 0.02, "api" if peer else "operator")
        return self.streams[peer]

    def call(self, peer, op, /, is_logged=True, **fields):
        deadline = time.monotonic() + 90
        while True:
            timeout = {} if op in ("subscribe", "unsubscribe") else {"timeout_ms": 50_000}
            answer = self.get_stream(peer).call_operation(op, **timeout, **fields)
            if answer.get("code") not in ("unavailable", "overloaded", "no_answer"):
                break
            if answer["outcome"] == "unknown" or time.monotonic() > deadline:
                raise UnknownOutcomeError(f"{op} {fields}: {answer}")
            time.sleep(0.2)
        answer = {name: value for name, value in answer.items() if name not in ("id", "type")}
        if is_logged:
            self.counts[f"{op}:{answer.get('code', 'ok')}"] += 1
            self.log.append(f"{peer or 'operator'} {op} {shorten(fields)} -> {shorten(answer)}")
        return answer

    def expect_error(self, answer, *codes):
        check(answer.get("code") in codes, f"expected the error {codes}, got {shorten(answer)}")

    def expect_result(self, answer, **fields):
        check("code" not in answer, f"expected a result, got {answer}")
        for name, value in fields.items():
            check(answer.get(name) == value, f"expected {name}={value}, got {answer.get(name)}")

    def list_running_peers(self):
        return [peer for peer, node in self.nodes.items() if node.is_running()]

    def choose_caller(self, preferred=()):
        running = self.list_running_peers()
        candidates = [peer for peer in running if peer in preferred]
        return self.random.choice(candidates if candidates and self.random.random() < 0.88 else running)

    def choose_sequence(self, group):
        sequences = list(group.messages)
        if sequences and self.random.random() < 0.9:
            return self.random.choice(sequences[-self.random.choice([3, 10, 1000]) :])
        return self.random.choice([0, group.last_sequence + 1, max(0, group.first_sequence - 1)])

    def check_message(self, group, item):
        message = group.messages.get(item["sequence"])
        check(message, f"no message has the sequence of {shorten(item)}")
        actual = item["sender"], item.get("key"), base64.b64decode(item["payload"]), item.get("deleted", False)
        expected = message.sender, message.key, b"" if message.is_deleted else message.payload, message.is_deleted
        check(actual == expected, f"message {message.sequence}: expected {shorten(expected)}, got {shorten(actual)}")
        message.saved_at_ms = message.saved_at_ms or item["saved_at_ms"]
        check(message.saved_at_ms == item["saved_at_ms"], f"saved_at_ms of {message.sequence} has changed")

    def check_next_sequence(self, group, sequence):
        is_skip = self.may_skip and sequence > max(group.last_sequence, 10**14)
        check(sequence == group.last_sequence + 1 or is_skip, f"expected {group.last_sequence + 1}, got {sequence}")
