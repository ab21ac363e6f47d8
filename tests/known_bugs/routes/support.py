"""Runs `listcast node` processes in a private network namespace, with one recording WebSocket client per node.

Node i listens on its own loopback address, so that nft rules can select links.
Exit codes: 0 the promise holds, 1 the bug shows, 2 the set-up failed.
"""

import asyncio
import base64
import collections
import json
import os
import resource
import shutil
import signal
import struct
import subprocess
import sys
import tempfile
import time
import traceback
from pathlib import Path

BINARY = os.environ["LISTCAST_BINARY"]
IS_CONTROL = "--control" in sys.argv
PORT = 7000
START_TIME = time.monotonic()


def get_time():
    return time.monotonic() - START_TIME


def print_line(*values):
    print(f"[{get_time():6.1f} s]", *values, flush=True)


def get_parameter(name, default):
    return type(default)(os.environ.get(name, default))


def run_script(main):
    """Run the coroutine `main(cluster)`, which returns True if the bug shows."""
    if not os.environ.get("LISTCAST_TEST_NAMESPACE"):
        flags = "-n" if os.geteuid() == 0 else "-rn"
        os.execvpe(
            "unshare", ["unshare", flags, sys.executable, *sys.argv], os.environ | {"LISTCAST_TEST_NAMESPACE": "1"}
        )
    subprocess.run(["ip", "link", "set", "lo", "up", "mtu", "1500"], check=True)
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    cluster, exit_code = Cluster(), 2
    try:
        exit_code = int(bool(asyncio.new_event_loop().run_until_complete(main(cluster))))
    except BaseException:
        traceback.print_exc()
    finally:
        cluster.close()
        sys.stdout.flush()
        os._exit(exit_code)


async def wait_until(predicate, timeout_s, interval_s=0.1):
    """Return the seconds until `predicate` (a function or coroutine function) is true, or None after `timeout_s`."""
    start = time.monotonic()
    while time.monotonic() - start < timeout_s:
        result = predicate()
        if await result if asyncio.iscoroutine(result) else result:
            return time.monotonic() - start
        await asyncio.sleep(interval_s)
    return None


def set_drop_rules(*matches):
    """Replace the namespace's rules: drop each UDP datagram that satisfies one of the nft expressions `matches`."""
    rules = "".join(f"meta l4proto udp {match} drop\n" for match in matches)
    chain = f"chain input {{\ntype filter hook input priority 0;\n{rules}}}\n"
    script = f"table ip faults\ndelete table ip faults\ntable ip faults {{\n{chain}}}\n"
    subprocess.run(["nft", "-f", "-"], input=script, text=True, check=True)


def format_set(nodes):
    return "{ " + ", ".join(node.ip for node in nodes) + " }"


def match_links(sources, destinations):
    return f"ip saddr {format_set(sources)} ip daddr {format_set(destinations)}"


def match_partition(side, other_side):
    return [match_links(side, other_side), match_links(other_side, side)]


def limit_bandwidth(nodes, kilobits_per_second):
    """Make all UDP traffic from other nodes to `nodes` share one link, whose queue holds 50 ms."""
    commands = [
        "qdisc add dev lo root handle 1: htb",
        f"class add dev lo parent 1: classid 1:10 htb rate {2 * kilobits_per_second}kbit quantum 1500",
        f"qdisc add dev lo parent 1:10 handle 2: tbf rate {kilobits_per_second}kbit burst 32k latency 50ms",
    ]
    subprocess.run(["tc", "-batch", "-"], input="\n".join(commands), text=True, check=True)
    rule = f"meta l4proto udp ip daddr {format_set(nodes)} ip saddr != {format_set(nodes)} meta priority set 1:10"
    script = f"table ip link {{\nchain output {{\ntype filter hook postrouting priority 0;\n{rule}\n}}\n}}\n"
    subprocess.run(["nft", "-f", "-"], input=script, text=True, check=True)


def limit_downlinks(rates_kbit):
    """Give each node of `rates_kbit` its own downlink, whose queue holds 50 ms."""
    commands, rules = ["qdisc add dev lo root handle 1: htb"], ""
    for index, (node, rate_kbit) in enumerate(rates_kbit.items(), 10):
        commands.append(f"class add dev lo parent 1: classid 1:{index} htb rate {2 * rate_kbit}kbit quantum 1500")
        commands.append(f"qdisc add dev lo parent 1:{index} tbf rate {rate_kbit}kbit burst 32k latency 50ms")
        rules += f"meta l4proto udp ip daddr {node.ip} meta priority set 1:{index}\n"
    subprocess.run(["tc", "-batch", "-"], input="\n".join(commands), text=True, check=True)
    script = f"table ip link {{\nchain output {{\ntype filter hook postrouting priority 0;\n{rules}}}\n}}\n"
    subprocess.run(["nft", "-f", "-"], input=script, text=True, check=True)


def get_link_bytes():
    """Return the bytes that the link of `limit_bandwidth` has carried."""
    queues = json.loads(subprocess.check_output(["tc", "-s", "-j", "qdisc", "show", "dev", "lo"]))
    return sum(queue["bytes"] for queue in queues if queue["kind"] == "tbf")


class Connection(asyncio.Protocol):
    def __init__(self, node):
        self.node, self.buffer, self.is_upgraded, self.pending, self.next_id = node, bytearray(), False, {}, 0
        self.upgraded, self.closed = asyncio.Future(), asyncio.Future()

    def connection_made(self, transport):
        self.transport = transport
        transport.write(
            f"GET /v1/stream HTTP/1.1\r\nHost: localhost\r\nAuthorization: Bearer {self.node.get_token()}\r\n"
            "Upgrade: websocket\r\nConnection: Upgrade\r\nSec-WebSocket-Version: 13\r\n"
            "Sec-WebSocket-Key: AAAAAAAAAAAAAAAAAAAAAA==\r\n\r\n".encode()
        )

    def connection_lost(self, error):
        if not self.upgraded.done():
            self.upgraded.set_result(False)
        if not self.closed.done():
            self.closed.set_result(None)
        for future in self.pending.values():
            if not future.done():
                future.set_result({"type": "error", "code": "disconnected", "outcome": "unknown"})

    def write_request(self, request):
        if self.transport.is_closing():
            return
        payload = json.dumps(request).encode()
        length = len(payload)
        header = (
            struct.pack("!BBI", 0x81, 0x80 | length, 0)
            if length < 126
            else struct.pack("!BBHI", 0x81, 0xFE, length, 0)
            if length < 65536
            else struct.pack("!BBQI", 0x81, 0xFF, length, 0)
        )
        self.transport.write(header + payload)

    def start_call(self, request):
        self.next_id += 1
        future = self.pending[self.next_id] = asyncio.Future()
        if self.closed.done():
            future.set_result({"type": "error", "code": "not_connected", "outcome": "refused"})
        self.write_request(request | {"id": self.next_id})
        return future

    def data_received(self, data):
        buffer, offset, acks = self.buffer, 0, {}
        buffer += data
        if not self.is_upgraded:
            if (end := buffer.find(b"\r\n\r\n")) < 0:
                return
            self.is_upgraded = b" 101 " in buffer[:20]
            self.upgraded.set_result(self.is_upgraded)
            if not self.is_upgraded:
                return self.transport.abort()
            offset = end + 4
        while len(buffer) - offset >= 2:
            length, start = buffer[offset + 1], offset + 2
            if length >= 126:
                width = 2 if length == 126 else 8
                length, start = int.from_bytes(buffer[start : start + width], "big"), start + width
            if start + length > len(buffer):
                break
            opcode, payload, offset = buffer[offset] & 15, buffer[start : start + length], start + length
            if opcode == 8:
                return self.transport.close()
            if opcode != 1:
                continue
            item = json.loads(payload)
            if item["type"] not in ("result", "error"):
                self.node.record_event(item, acks)
            elif future := self.pending.pop(item.get("id"), None):
                if not future.done():
                    future.set_result(item)
            else:
                self.node.errors.append((round(get_time(), 1), item))
                if item.get("id") is not None:
                    self.transport.close()
        del buffer[:offset]
        if self.node.is_acknowledging:
            for group, ack in acks.items():
                self.write_request({"op": "ack", "group": group} | ack)


class Node:
    def __init__(self, cluster, index, is_storage, site=None, host=None, arguments=(), is_subscribing=True):
        self.cluster, self.index, self.is_storage, self.site = cluster, index, is_storage, site
        self.host, self.arguments, self.is_subscribing = host or f"host-{index}", list(arguments), is_subscribing
        self.ip = f"127.1.{index // 250}.{index % 250 + 1}"
        self.directory, self.log_file = cluster.directory / f"node-{index}", cluster.directory / f"node-{index}.log"
        self.process = self.connection = self.peer_id = self.client_task = None
        self.is_acknowledging, self.is_paused, self.seeds = True, False, None
        self.cursors, self.messages, self.events, self.errors = {}, collections.defaultdict(list), [], []
        self.arrival_times = {}

    def __repr__(self):
        return f"node-{self.index}"

    def start_process(self):
        seeds = ",".join(f"{node.ip}:{PORT}" for node in self.seeds or self.cluster.nodes[:3])
        command = [
            BINARY,
            "node",
            "--data-dir",
            self.directory,
            "--secret-file",
            self.cluster.secret_file,
            "--listen",
            f"{self.ip}:{PORT}",
            "--api",
            f"{self.ip}:{PORT}",
            "--host",
            self.host,
            "--seed",
            seeds,
            *([] if self.is_storage else ["--no-storage"]),
            *(["--site", self.site] if self.site else []),
            *self.arguments,
        ]
        with open(self.log_file, "ab") as log:
            self.process = subprocess.Popen(command, stdin=subprocess.DEVNULL, stdout=log, stderr=log)
        self.cluster.processes.append(self.process)
        self.is_paused = False
        self.client_task = self.client_task or asyncio.ensure_future(self.run_client())

    def is_running(self):
        return self.process is not None and self.process.poll() is None

    async def stop_process(self, signal_number=signal.SIGKILL):
        self.process.send_signal(signal_number)
        self.process.send_signal(signal.SIGCONT)
        await wait_until(lambda: not self.is_running(), 30, 0.02)

    def set_paused(self, is_paused):
        self.is_paused = is_paused
        self.process.send_signal(signal.SIGSTOP if is_paused else signal.SIGCONT)

    def get_token(self, name="api"):
        return (self.directory / f"{name}.token").read_text().strip()

    async def run_client(self):
        """Keep one connection, and subscribe with the cursors of everything received so far."""
        while True:
            await asyncio.sleep(0.2)
            if not self.is_running():
                continue
            try:
                self.get_token()
                _, connection = await asyncio.get_running_loop().create_connection(
                    lambda: Connection(self), self.ip, PORT
                )
            except OSError:
                continue
            if not await connection.upgraded:
                continue
            self.connection = connection
            while self.is_subscribing and not connection.closed.done():
                answer = await connection.start_call({"op": "subscribe", "cursors": self.cursors, "takeover": True})
                if answer["type"] == "result":
                    for group, sequence in self.cursors.items() if self.is_acknowledging else ():
                        connection.write_request({"op": "ack", "group": group, "sequence": sequence})
                    break
                await asyncio.sleep(0.5)
            await connection.closed
            self.connection = None

    async def restart_listener(self, absence_s, stall_s=0):
        """End the subscription, subscribe again after `absence_s`, and start reading after a further `stall_s`."""
        self.is_subscribing = False
        self.connection.transport.close()
        await asyncio.sleep(absence_s)
        connection = self.connection
        connection.transport.pause_reading()
        connection.start_call({"op": "subscribe", "cursors": self.cursors, "takeover": True})
        await asyncio.sleep(stall_s)
        connection.transport.resume_reading()

    def record_event(self, event, acks):
        group = event.get("group")
        if event["type"] == "message":
            self.messages[group].append((event["sequence"], hash(event["payload"])))
            self.arrival_times[group] = get_time()
            self.cursors[group] = acks.setdefault(group, {})["sequence"] = event["sequence"]
            return
        self.events.append(event)
        if event["type"] == "gap":
            self.cursors[group] = acks.setdefault(group, {})["sequence"] = event["last_sequence"]
        elif event["type"] in ("joined", "left"):
            acks.setdefault(group, {})["event_id"] = event["event_id"]

    async def call_operation(self, op, **fields):
        if self.connection is None:
            return {"type": "error", "code": "not_connected", "outcome": "refused"}
        return await self.connection.start_call({"op": op} | fields)

    async def require_operation(self, op, attempt_count=20, **fields):
        for _ in range(attempt_count):
            answer = await self.call_operation(op, **fields)
            if answer["type"] == "result" or answer["code"] == "group_exists":
                return answer
            await asyncio.sleep(0.5)
        raise RuntimeError(f"{op} on {self} failed: {answer}")

    async def send_message(self, group, payload_bytes=16, **fields):
        self.cluster.send_count += 1
        payload = base64.b64encode(f"{self.cluster.send_count} ".encode().ljust(payload_bytes, b"x")).decode()
        start = get_time()
        answer = await self.call_operation("send", group=group, payload=payload, **fields)
        if answer["type"] == "result":
            if answer["sequence"] in self.cluster.saved[group]:
                self.cluster.violations.append(f"sequence {answer['sequence']} of {group} was assigned twice")
            self.cluster.saved[group][answer["sequence"]] = hash(payload)
        elif answer["outcome"] == "refused":
            self.cluster.refused.add(hash(payload))
        outcome = "ok" if answer["type"] == "result" else f"{answer['code']}/{answer['outcome']}"
        self.cluster.outcomes.append((start, get_time() - start, self, outcome))
        return answer

    async def send_http(self, method, path, body=None, timeout_s=15):
        """Return (status, body). The status is 0 after a connection error or `timeout_s`."""

        async def exchange():
            reader, writer = await asyncio.open_connection(self.ip, PORT)
            try:
                content = b"" if body is None else json.dumps(body).encode()
                writer.write(
                    f"{method} {path} HTTP/1.0\r\nHost: localhost\r\n"
                    f"Authorization: Bearer {self.get_token('operator')}\r\n"
                    f"Content-Length: {len(content)}\r\n\r\n".encode()
                    + content
                )
                head, _, text = (await reader.read()).decode().partition("\r\n\r\n")
                return int(head.split()[1]), json.loads(text) if text.startswith("{") else text
            finally:
                writer.close()

        try:
            return await asyncio.wait_for(exchange(), timeout_s)
        except (TimeoutError, OSError, IndexError) as error:
            return 0, {"code": repr(error)}

    async def get_json(self, path):
        return (await self.send_http("GET", path))[1]

    async def get_metrics(self):
        status, text = await self.send_http("GET", "/metrics")
        rows = (line.rsplit(" ", 1) for line in text.splitlines() if not line.startswith("#")) if status == 200 else ()
        return {name.removeprefix("listcast_"): float(value) for name, value in rows}

    async def is_ready(self):
        return (await self.send_http("GET", "/healthz", timeout_s=3))[0] == 200

    async def wait_ready(self, timeout_s=120):
        if (
            await wait_until(self.is_ready, timeout_s, 0.2) is None
            or await wait_until(lambda: self.connection, 30) is None
        ):
            raise TimeoutError(f"{self} is not ready after {timeout_s} s: {self.log_file.read_text()[-500:]}")
        self.peer_id = (await self.get_json("/v1/status"))["peer_id"]


class Cluster:
    def __init__(self):
        self.directory = Path(tempfile.mkdtemp(prefix="listcast-overlay-"))
        self.secret_file = self.directory / "secret"
        self.nodes, self.processes, self.outcomes, self.violations = [], [], [], []
        self.saved, self.refused, self.send_count = collections.defaultdict(dict), set(), 0

    def close(self):
        for process in self.processes:
            process.kill()
        for process in self.processes:
            process.wait()
        if log_directory := os.environ.get("LOG_DIRECTORY"):
            os.makedirs(log_directory, exist_ok=True)
            for log_file in self.directory.glob("*.log"):
                shutil.copy(log_file, log_directory)
        shutil.rmtree(self.directory, ignore_errors=True)

    def create_node(self, is_storage=False, **options):
        self.nodes.append(Node(self, len(self.nodes), is_storage, **options))
        return self.nodes[-1]

    async def start_nodes(self, nodes, batch_size=50):
        for start in range(0, len(nodes), batch_size):
            for node in nodes[start : start + batch_size]:
                node.start_process()
            await asyncio.gather(*(node.wait_ready() for node in nodes[start : start + batch_size]))
        return nodes

    async def start_storage(self, node_count=5, init_arguments=(), get_options=lambda index: {}):
        subprocess.run(
            [
                BINARY,
                "init",
                "--data-dir",
                self.directory / "node-0",
                "--secret-file",
                self.secret_file,
                *init_arguments,
            ],
            check=True,
            capture_output=True,
        )
        nodes = [self.create_node(True, **get_options(index)) for index in range(node_count)]
        await self.start_nodes(nodes[:1])
        await self.start_nodes(nodes[1:])
        await asyncio.sleep(2)
        if await wait_until(self.is_replicated, 90, 0.5) is None:
            raise TimeoutError("the shards are not replicated after 90 s")
        return nodes

    async def start_members(self, node_count, get_options=lambda index: {}):
        return await self.start_nodes([self.create_node(**get_options(index)) for index in range(node_count)])

    async def get_status(self):
        return await next(node for node in self.nodes if node.is_running() and not node.is_paused).get_json(
            "/v1/cluster"
        )

    async def is_replicated(self):
        status = await self.get_status()
        return status.get("unavailable_shard_count") == 0 and status.get("under_replicated_shard_count") == 0

    def summarize_sends(self, since=0.0):
        rows = [row for row in self.outcomes if row[0] + row[1] >= since]
        latencies = sorted(round(row[1] * 1000) for row in rows if row[3] == "ok") or [0]
        return {
            "p50_ms": latencies[len(latencies) // 2],
            "max_ms": latencies[-1],
            **collections.Counter(row[3] for row in rows),
        }

    def count_missing(self, members_by_group):
        """Return, per (node, group), the number of saved sequences above the last one received."""
        last_sequences = {group: max(self.saved[group], default=0) for group in members_by_group}
        return {
            (node, group): last_sequences[group] - node.cursors.get(group, 0)
            for group, members in members_by_group.items()
            for node in members
            if node.cursors.get(group, 0) < last_sequences[group]
        }

    def check_deliveries(self, members_by_group):
        """Return the violations for groups whose members are constant since their creation."""
        violations = list(self.violations)
        for group, members in members_by_group.items():
            saved = self.saved[group]
            for node in members:
                received = node.messages.get(group, [])
                sequences = [sequence for sequence, _ in received]
                if sequences and sequences != list(range(sequences[0], sequences[0] + len(sequences))):
                    violations.append(f"{node} {group}: the sequences are not consecutive")
                if missing := saved.keys() - set(sequences):
                    violations.append(f"{node} {group}: {len(missing)} saved messages are missing, from {min(missing)}")
                if any(
                    saved.get(sequence, digest) != digest or digest in self.refused for sequence, digest in received
                ):
                    violations.append(f"{node} {group}: a payload differs, or its send was refused")
        for node in self.nodes:
            violations += [f"{node}: {event}" for event in node.events if event["type"] in ("gap", "long_absence")]
            violations += [
                f"{node} received {group} without membership"
                for group in node.messages
                if group in members_by_group and node.messages[group] and node not in members_by_group[group]
            ]
            if node.log_file.exists() and "panicked" in node.log_file.read_text():
                violations.append(f"{node} panicked")
        return violations


async def send_steadily(sender, group, send_rate, payload_bytes=4096):
    start_time, send_count, tasks = get_time(), 0, set()
    while True:
        await asyncio.sleep(0.01)
        while send_count < (get_time() - start_time) * send_rate:
            send_count += 1
            task = asyncio.ensure_future(sender.send_message(group, payload_bytes))
            tasks.add(task)
            task.add_done_callback(tasks.discard)


async def save_messages(sender, group, message_count, payload_bytes=4096):
    for _ in range(message_count):
        for _ in range(50):
            if (await sender.send_message(group, payload_bytes))["type"] == "result":
                break
            await asyncio.sleep(0.2)
        else:
            raise RuntimeError(f"50 sends to {group} failed")


async def start_site_catch_up(cluster, admin, messages_per_group, should_return=True):
    """Start 150 members of the site `remote`, which share a 40 Mbit/s downlink, each with a backlog in 40 groups."""
    members = await cluster.start_members(150, lambda index: {"site": "remote"})
    groups = {
        f"remote-{start}-{index}": members[start : start + 30] for start in range(0, 150, 30) for index in range(40)
    }
    for group, group_members in groups.items():
        await admin.require_operation("create", group=group, members=[node.peer_id for node in group_members])
    await asyncio.gather(*(node.stop_process(signal.SIGTERM) for node in members))
    await asyncio.gather(*(save_messages(admin, group, messages_per_group) for group in groups))
    limit_bandwidth(members, 40_000)
    for node in members if should_return else ():
        node.start_process()
    await asyncio.sleep(12)
    return members


async def describe_send_queues(nodes):
    metrics = [await node.get_metrics() for node in nodes]
    sizes = [round(row.get("transport_queued_bytes", 0) / 2**20) for row in metrics]
    refused_count = sum(value for row in metrics for name, value in row.items() if "frames_refused" in name)
    return f"send queues of the storage nodes: {sizes} MiB, {refused_count:.0f} frames refused"
