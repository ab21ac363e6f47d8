"""Backs the cluster up during the faults, and at the end reads the last backup from a restored cluster."""

import asyncio
import random
from typing import Any

from harness import Node
from harness.messages import Item

from .clients import normalize_result
from .injector import Injector
from .records import History, Record


class Backups:
    def __init__(self, injector: Injector) -> None:
        self.injector, self.history = injector, injector.history
        self.directory = injector.control.cluster.directory / "backups"
        # The start and the end of the last backup that has succeeded, unless a later one may have been completed.
        self.last_span: Record | None = None

    async def take_backups(self, end_time: float) -> None:
        """Repeats a backup until one has succeeded after `end_time`, or has failed a minute later."""
        while self.history.get_time() < end_time + (0 if self.last_span else 60):
            await asyncio.sleep(random.uniform(1, 10))
            node, start_time = random.choice(self.injector.list_storage_nodes()), self.history.get_time()
            command = ["cluster", "backup", str(self.directory), "--keep=2", "--unavailable-timeout=30s"]
            exit_code, output = await self.injector.control.run_command(node, *command)
            self.injector.record_fault("backup", [node], exit_code=exit_code, output=output[-200:] if exit_code else "")
            self.last_span = {"time": start_time, "end": self.history.get_time()} if exit_code == 0 else None

    def record_restored_groups(self, admins: dict[str, str]) -> None:
        if not self.last_span:
            return self.history.record_violation("no backup", "the last backup has failed")
        cluster = self.injector.control.cluster
        node, *_ = nodes = [cluster.create_node() for _ in range(3)]
        for new_node in nodes:
            new_node.secret_file, new_node.seeds = cluster.directory / "restored-secret", [node.address]
        node.run_command("cluster", "restore", self.directory, "--secret-file", node.secret_file)
        cluster.start_nodes(nodes)
        record_group_reads(self.history, node, admins, self.last_span)


def record_group_reads(history: History, node: Node, admins: dict[str, str], span: Record) -> dict[str, list[str]]:
    """Records the pages of each group as reads that its admin has made during `span`. Returns the groups' members."""
    members = {}
    for group, admin in admins.items():
        fields = span | {"peer": admin, "group": group, "client": "restored"}
        if page := record_read(history, node, fields | {"op": "members", "arguments": {"limit": 100}}):
            members[group] = [member["peer_id"] for member in page["members"]]
        after: Any = 0
        while after is not None:
            page = record_read(history, node, fields | {"op": "messages", "arguments": {"after": after}})
            after = page and page["next_after"]
    return members


def record_read(history: History, node: Node, call: Record) -> Item | None:
    query = "&".join(f"{name}={value}" for name, value in call["arguments"].items())
    status, answer = node.send_http("GET", f"/v1/groups/{call['group']}/{call['op']}?{query}", role="operator")
    value: Item | None = normalize_result(answer) if status == 200 else None
    if not value and answer["code"] != "group_not_found":
        history.record_violation("restored group is unreadable", f"{call}: {answer}")
    else:
        result = {"outcome": "ok" if value else "refused", "code": answer.get("code"), "value": value}
        history.append_record("call", restore_time=history.get_time(), **call, **result)
    return value
