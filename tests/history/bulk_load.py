"""Saves enough small messages that shards split during a run, and reads all of them at its end."""

import asyncio
import collections
import itertools
import random

from harness import HttpError, Node

from .records import History

GROUPS = [f"bulk-{index}" for index in range(32)]
BATCH_LINE_COUNT = 10_000


class BulkLoad:
    def __init__(self, node: Node, history: History, message_count: int) -> None:
        self.node, self.history = node, history
        self._unsent_batches = list(range(message_count // BATCH_LINE_COUNT))
        self._saved_batches: dict[str, set[int]] = collections.defaultdict(set)

    async def send_batches(self) -> None:
        for group in GROUPS if self._unsent_batches else []:
            await asyncio.to_thread(self.node.try_command, "group", "create", group, "--history=1h", "--timeout=60s")
        await asyncio.gather(self._run_sender(), self._run_sender())

    def check_groups(self) -> None:
        for group in list(self._saved_batches):
            try:
                problem = self._find_problem(group)
            except HttpError as error:
                problem = str(error)
            if problem:
                self.history.record_violation("bulk load differs", f"{group}: {problem}")

    async def _run_sender(self) -> None:
        while self._unsent_batches:
            number, group = self._unsent_batches.pop(), random.choice(GROUPS)
            lines = "".join(f"{number}:{index}\n" for index in range(BATCH_LINE_COUNT))
            command = ["send", group, "--lines", "--timeout=60s"]
            exit_code, _ = await asyncio.to_thread(self.node.try_command, *command, input=lines)
            if exit_code == 0:
                self._saved_batches[group].add(number)
            else:
                await asyncio.sleep(1)

    def _find_problem(self, group: str) -> str | None:
        messages, lines = self.node.read_retained_messages([group]), collections.defaultdict(list)
        for (_, earlier), (_, later) in itertools.pairwise(messages):
            if later != earlier + 1:
                return f"the sequence {later} follows {earlier}"
        for payload in messages.values():
            number, index = map(int, payload.split(b":"))
            lines[number].append(index)
        for number in lines.keys() | self._saved_batches[group]:
            if lines[number] != sorted(set(lines[number])):
                return f"the lines of batch {number} repeat or are out of order"
            if number in self._saved_batches[group] and len(lines[number]) != BATCH_LINE_COUNT:
                return f"expected {BATCH_LINE_COUNT} lines of batch {number}, got {len(lines[number])}"
        return None
