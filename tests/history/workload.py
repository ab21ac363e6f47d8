"""The calls of a run."""

import asyncio
import itertools
import random
from dataclasses import dataclass

from harness.messages import Item

from .clients import Client
from .options import Options
from .records import Record, create_payload

STATE_KEYS = [f"key-{index}" for index in range(12)]
GROUP_PREFIX = "group-"
CONTENDED_GROUP = "contention"

READER_WEIGHTS = {
    "show": 2,
    "members": 2,
    "messages": 3,
    "backward page": 3,
    "unread_counts": 2,
    "delete_message": 3,
    "state": 3,
    "receipts": 4,
    "groups": 0.5,
}


def choose_number(choices: str) -> int:
    return int(random.choice(choices.split(",")))


@dataclass
class KnownGroup:
    """What the applications have learned about a name. It may be outdated, so that some calls are refused."""

    members: set[str]
    admin: str
    is_compact: bool
    last_sequence: int


class Workload:
    def __init__(self, clients: list[Client], managers: list[Client], options: Options) -> None:
        self.clients, self.managers, self.options = clients, managers, options
        self.is_running = True
        self.groups: dict[str, KnownGroup] = {}
        self._peers = [client.node.peer_id for client in clients]
        self._message_ids = itertools.count(1)
        self._sending_pairs: set[tuple[Client, str]] = set()
        coroutines = [self._manage_group(f"{GROUP_PREFIX}{index}") for index in range(options.group_count)]
        coroutines += [self._run_sender(client) for client in clients for _ in range(options.senders_per_client)]
        coroutines += [self._run_reader(client) for client in clients]
        self.tasks = [asyncio.create_task(coroutine) for coroutine in [*coroutines, self._contend_for_admins()]]

    def _choose_settings(self) -> Item:
        if random.random() < self.options.history_share:
            return {"history_ms": 3_600_000}
        settings = {}
        if random.random() < 0.4:
            settings["retention_ms"] = random.choice([300, 2000, 5000, 3_600_000])
        if random.random() < 0.4:
            settings["history_ms"] = random.choice([1000, 3_600_000])
        return settings

    async def _manage_group(self, group: str) -> None:
        manager, is_live = random.choice(self.managers), False
        interval_s = random.choice([0.1, 0.5, 3]) * self.options.change_interval_s
        while self.is_running:
            record = await (self._change_group(manager, group) if is_live else self._create_group(manager, group))
            if record["outcome"] == "unknown":
                self.groups.pop(group, None)
                return
            if record["outcome"] == "ok":
                is_live = record["op"] != "delete"
            await asyncio.sleep(min(random.expovariate(1 / interval_s), 8))

    async def _create_group(self, manager: Client, group: str) -> Record:
        members, is_compact = (
            random.sample(self._peers, random.randint(0, min(5, len(self._peers)))),
            random.random() < 0.3,
        )
        settings = self._choose_settings() | ({"max_bytes": 20_000} if random.random() < 0.15 else {})
        notes = {"offline_count": choose_number(self.options.offline_member_counts)}
        record = await manager.start_call(
            "create", group, notes, members=members, open=False, compact=is_compact, **settings
        )
        if record["outcome"] == "ok":
            self.groups[group] = KnownGroup(set(members), manager.node.peer_id, is_compact, record["value"] - 1)
        return record

    async def _change_group(self, manager: Client, group: str) -> Record:
        weights = [10, 9, 1, 2, 1.2] if self.options.history_share < 1 else [1, 1, 0, 0, 0]
        op, members = (
            random.choices(["join", "leave", "purge", "update", "delete"], weights)[0],
            self.groups[group].members,
        )
        if op == "update":
            return await manager.start_call(op, group, **self._choose_settings() or {"history_ms": 0})
        if op not in ("join", "leave"):
            return await manager.start_call(op, group)
        peer = random.choice(sorted(members) if op == "leave" and members and random.random() < 0.8 else self._peers)
        record = await manager.start_call(op, group, peer=peer)
        if record["outcome"] == "ok":
            (members.add if op == "join" else members.discard)(peer)
        return record

    def _choose_group(self, client: Client) -> str | None:
        peer = client.node.peer_id
        own_groups = [name for name, group in self.groups.items() if peer in group.members or peer == group.admin]
        choices = own_groups if own_groups and random.random() < 0.93 else list(self.groups)
        return random.choice(choices) if choices else None

    def _build_send(self, group: KnownGroup) -> tuple[Record, Item]:
        """Returns the notes and the fields of a new message."""
        message_id, byte_count = next(self._message_ids), choose_number(self.options.payload_sizes)
        fields = {"payload": create_payload(message_id, byte_count)}
        if group.is_compact:
            fields["key"] = random.choice(STATE_KEYS)
            if random.random() < 0.2:
                fields["payload"] = ""
        return {"message_id": message_id, "byte_count": byte_count, "is_removal": not fields["payload"]}, fields

    async def _run_sender(self, client: Client) -> None:
        saved_sends: list[tuple[str, Record, Item]] = []
        while self.is_running:
            await asyncio.sleep(random.expovariate(1 / self.options.send_interval_s))
            name = self._choose_group(client)
            if name is None or (client, name) in self._sending_pairs:
                continue
            self._sending_pairs.add((client, name))
            group, records = self.groups[name], []
            mode = random.choices(["pipeline", "keyed", "conditional", "replay", "transient"], [5, 4, 1, 1, 2])[0]
            if mode == "replay" and saved_sends:
                saved_name, notes, fields = random.choice(saved_sends)
                await client.start_call("send", saved_name, notes, **fields, timeout_ms=3000)
            elif mode == "transient":
                await asyncio.gather(*(self._send_transient(client, name) for _ in range(random.choice([1, 5]))))
            elif mode == "pipeline":
                sends = [self._build_send(group) for _ in range(random.choice([1, 1, 3, self.options.pipeline_length]))]
                timeout = {"timeout_ms": random.choice([50, 1000])} if random.random() < 0.3 else {}
                calls = [client.start_call("send", name, notes, **fields, **timeout) for notes, fields in sends]
                records = await asyncio.gather(*calls)
            else:
                notes, fields = self._build_send(group)
                fields["idempotency_key"] = str(notes["message_id"])
                if mode == "conditional":
                    fields["expected_sequence"] = group.last_sequence + 1
                records = [await self._send_with_retries(client, name, notes, fields)]
                if records[0]["outcome"] == "ok" and self.options.retention_ms > 600_000:
                    saved_sends.append((name, notes, fields))
            sequences = [record["value"] for record in records if isinstance(record["value"], int)]
            group.last_sequence = max([group.last_sequence, *sequences])
            self._sending_pairs.discard((client, name))

    def _send_transient(self, client: Client, name: str) -> asyncio.Future[Record]:
        message_id = next(self._message_ids)
        payload = create_payload(message_id, choose_number(self.options.payload_sizes))
        return client.start_call("send", name, {"message_id": message_id}, payload=payload, durable=False)

    async def _send_with_retries(self, client: Client, name: str, notes: Record, fields: Item) -> Record:
        """Repeats a keyed send until it is resolved, and sometimes once more. Returns the last attempt."""
        for _ in range(20):
            record = await client.start_call("send", name, notes, **fields, timeout_ms=random.choice([100, 3000]))
            is_resolved = record["outcome"] != "unknown" and record["code"] not in ("unavailable", "not_connected")
            if (is_resolved and random.random() < 0.85) or not self.is_running:
                break
            await asyncio.sleep(0 if is_resolved else 0.1)
        return record

    async def _run_reader(self, client: Client) -> None:
        while self.is_running:
            await asyncio.sleep(random.expovariate(1 / self.options.read_interval_s))
            if (name := self._choose_group(client)) is None:
                continue
            last_sequence = self.groups[name].last_sequence
            recent_sequence = max(1, last_sequence - random.choice([0, 3, 30, 200, random.randint(0, last_sequence)]))
            match random.choices(list(READER_WEIGHTS), list(READER_WEIGHTS.values()))[0]:
                case "show":
                    await client.start_call("show", name)
                case "members":
                    await client.start_call("members", name, limit=100)
                case "messages":
                    after = max(0, last_sequence - random.choice([5, 50, random.randint(0, last_sequence)]))
                    await client.start_call("messages", name, after=after, limit=random.choice([3, 30]))
                case "backward page":
                    before, after = random.choice(["latest", recent_sequence]), random.choice([0, last_sequence // 2])
                    await client.start_call("messages", name, after=after, before=before, limit=random.choice([3, 30]))
                case "unread_counts":
                    await client.start_call("unread_counts", name, cursors={name: recent_sequence - 1})
                case "delete_message" if last_sequence and not self.groups[name].is_compact:
                    await client.start_call("delete_message", name, sequence=recent_sequence)
                case "state" if self.groups[name].is_compact:
                    start: Item = random.choice([{}, {"after": random.choice(STATE_KEYS)}])
                    await client.start_call("state", name, limit=random.choice([4, 100]), **start)
                case "receipts" if last_sequence:
                    await client.start_call("receipts", name, sequence=recent_sequence, limit=100)
                case "groups":
                    query: Item = random.choice([{}, {"member": random.choice(self._peers)}])
                    query |= random.choice([{}, {"after": name}])
                    await client.start_call(
                        "groups", None, prefix=GROUP_PREFIX, limit=random.choice([5, 1000]), **query
                    )

    async def _contend_for_admins(self) -> None:
        """In each round, all managers try to become the only admin, and the winner restores the list."""
        peers = [client.node.peer_id for client in self.managers]
        record = await self.managers[0].start_call("create", CONTENDED_GROUP, members=[], open=False, admins=peers)
        for round_number in itertools.count():
            if not self.is_running or record["outcome"] != "ok":
                return
            notes, op = {"round": round_number}, "replace_admins"
            calls = [
                client.start_call(op, CONTENDED_GROUP, notes, admins=[client.node.peer_id], expected_admins=peers)
                for client in self.managers
            ]
            results = zip(self.managers, await asyncio.gather(*calls), strict=True)
            winners = [client for client, result in results if result["outcome"] == "ok"]
            if len(winners) != 1:
                return
            record = await winners[0].start_call(op, CONTENDED_GROUP, admins=peers)
            await asyncio.sleep(0.2)
