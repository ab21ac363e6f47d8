"""Replaces the cluster by a successor from an earlier copy, and records what the same applications see in it."""

import asyncio
import itertools
import random
import shutil

from harness import Node, get_messages
from harness.polling import poll_until_async

from . import procedures
from .backups import record_group_reads
from .check.successors import list_missing_events
from .devices import Devices
from .injector import Injector
from .records import Record, create_payload
from .workload import STATE_KEYS

# The load goes on for this long after the copy.
UNDONE_DURATION_S = 4
LEASE_S = 8
LEASED_GROUP = "leased"
# No earlier message has an ID from this one on.
FIRST_MESSAGE_ID = 10**9
RETRY_COUNT = 100


class Succession:
    """The copy is a backup, or else has the disks of the storage nodes without an application."""

    def __init__(self, injector: Injector) -> None:
        self.injector, self.history, self.control = injector, injector.history, injector.control
        self.is_backup = injector.options.successor == "backup"
        self.directory = self.control.cluster.directory / "last-backup"
        self.copy_span: Record = {}

    async def save_copy(self) -> None:
        """Needs a healthy cluster under load. A token of the copy is revoked afterwards."""
        injector, control = self.injector, self.control
        await procedures.rotate_team_token(injector)
        self.leased_node = control.create_node(False)
        self.leased_node.arguments += ["--lease", f"{LEASE_S}s"]
        control.start_nodes([self.leased_node])
        await asyncio.to_thread(self.leased_node.wait_until_ready)
        await asyncio.to_thread(self.leased_node.create_group, LEASED_GROUP, [self.leased_node])
        self.leased_backlog = await asyncio.to_thread(self.leased_node.save_messages, [LEASED_GROUP], 3)

        self.copied_nodes, start_time = injector.list_removable_nodes(), self.history.get_time()
        if self.is_backup:
            await asyncio.to_thread(self.copied_nodes[0].run_command, "cluster", "backup", self.directory)
        else:
            injector.record_fault("pause", self.copied_nodes)
            control.set_paused(self.copied_nodes, True)
            await asyncio.gather(*(asyncio.to_thread(node.save_image) for node in self.copied_nodes))
            control.set_paused(self.copied_nodes, False)
        self.copy_span = {"time": start_time, "end": self.history.get_time()}
        await injector.require_health()
        await procedures.rotate_team_token(injector)
        await asyncio.sleep(UNDONE_DURATION_S)

    async def replace_cluster(self, admins: dict[str, str], devices: Devices) -> None:
        injector, control, applications = self.injector, self.control, self.injector.applications
        self.history.append_record("succession", copy_end=self.copy_span["end"])
        moving_nodes = [node for node in control.active if node not in self.copied_nodes]
        control.kill_nodes(control.active)
        for client in applications.clients:
            client.team_token = None
        nodes = await asyncio.to_thread(self._restore_backup if self.is_backup else self._force_recovery)
        lease_end = self.history.get_time() + LEASE_S + 1
        members = await asyncio.to_thread(record_group_reads, self.history, nodes[0], admins, self.copy_span)

        control.active.sort(key=lambda node: node not in nodes)
        control.start_nodes(node for node in moving_nodes if node is not self.leased_node)
        injector.absent_nodes.add(self.leased_node)
        if not await injector.require_health():
            return
        await poll_until_async(lambda: all(client.is_subscribed for client in applications.clients), 30)
        await asyncio.to_thread(applications.check_revoked_tokens, injector.list_present_nodes())
        for device in devices.devices:
            device.is_publishing = True
        await self._repeat_keyed_sends()
        await self._send_to_groups(members)
        await asyncio.sleep(max(2, lease_end - self.history.get_time()))
        await devices.record_saved_messages()
        await asyncio.to_thread(self._check_leased_node)
        await poll_until_async(lambda: not list_missing_events(self.history.records), 60, 1)

    def _restore_backup(self) -> list[Node]:
        for node in self.copied_nodes:
            self.control.retire_node(node)
        nodes, secret_file = [self.control.create_node(True) for _ in range(3)], self.control.cluster.secret_file
        secret_file.unlink()
        nodes[0].run_command("cluster", "restore", self.directory, "--secret-file", secret_file)
        for node in nodes:
            node.start_process([nodes[0].address])
        for node in nodes:
            node.wait_until_ready()
        return nodes

    def _force_recovery(self) -> list[Node]:
        nodes = self.copied_nodes
        nodes[0].create_successor_secret()
        for node in nodes:
            node.restore_image()
            node.start_process([other.address for other in nodes if other is not node])
        self.control.stopped_nodes.difference_update(nodes)
        nodes[0].run_command("cluster", "recover", "--accept-data-loss")
        return nodes

    async def _repeat_keyed_sends(self) -> None:
        clients = {client.node.peer_id: client for client in self.injector.applications.clients}
        calls = (record for record in self.history.records if record["type"] == "call" and record["op"] == "send")
        saved = [call for call in calls if call.get("outcome") == "ok" and call["end"] < self.copy_span["time"]]
        for call in [call for call in saved if "idempotency_key" in call["arguments"]][-RETRY_COUNT:]:
            payload = "" if call["is_removal"] else create_payload(call["message_id"], call["byte_count"])
            notes = {"message_id": call["message_id"], "first_time": call["time"], "first_value": call["value"]}
            fields = call["arguments"] | {"payload": payload, "timeout_ms": 10_000}
            await clients[call["peer"]].start_call("send", call["group"], notes, **fields)

    async def _send_to_groups(self, members: dict[str, list[str]]) -> None:
        message_ids = itertools.count(FIRST_MESSAGE_ID)
        for group, peers in members.items():
            self.history.append_record("restored_group", group=group, members=peers)
            if senders := [client for client in self.injector.applications.clients if client.node.peer_id in peers]:
                sender, message_id = random.choice(senders), next(message_ids)
                summary = await sender.start_call("show", group)
                key = {"key": STATE_KEYS[0]} if (summary["value"] or {}).get("compact") else {}
                fields = {"payload": create_payload(message_id, 0), "timeout_ms": 10_000, **key}
                await sender.start_call("send", group, {"message_id": message_id}, **fields)

    def _check_leased_node(self) -> None:
        """It has been absent from the successor for longer than its lease."""
        self.control.start_nodes([self.leased_node])
        self.leased_node.wait_until_ready()
        if get_messages(self.leased_node.receive_through(self.leased_backlog, 20)) != self.leased_backlog:
            self.history.record_violation("leased member lost its backlog", str(self.leased_node))


async def rehearse_restore(injector: Injector) -> None:
    """Restores a backup beside the cluster, and changes the copy. The cluster and its backups must not notice."""
    control, cluster = injector.control, injector.control.cluster
    directory, secret_file = cluster.directory / "rehearsed-backups", cluster.directory / "rehearsal-secret"
    command = ["cluster", "backup", str(directory), "--keep=1", "--unavailable-timeout=30s"]
    if not await injector.require_health():
        return
    exit_code, output = await control.run_command(random.choice(injector.list_storage_nodes()), *command)
    injector.record_fault("rehearsal", exit_code=exit_code, output=output[-200:] if exit_code else "")
    if exit_code != 0:
        return None if injector.options.background_faults else injector.history.record_violation("no backup", output)

    def run_rehearsal() -> None:
        node, _ = nodes = [cluster.create_node() for _ in range(2)]
        for new_node in nodes:
            new_node.secret_file, new_node.seeds = secret_file, [node.address]
        node.run_command("cluster", "restore", directory, "--secret-file", secret_file)
        cluster.start_nodes(nodes)
        for group in node.get_json("/v1/groups?limit=10", role="operator")["groups"]:
            node.send_http("DELETE", f"/v1/groups/{group['name']}", role="operator")
        if token := injector.applications.team_token:
            node.send_http("DELETE", f"/v1/tokens/{token['id']}", role="operator")
        if node.try_command(*command)[0] == 0:
            injector.history.record_violation("rehearsal replaced a backup", str(directory))
        cluster.kill_nodes(nodes)
        for new_node in nodes:
            shutil.rmtree(new_node.data_directory)
        secret_file.unlink()

    await asyncio.to_thread(run_rehearsal)
