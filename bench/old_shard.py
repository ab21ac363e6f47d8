"""Measures small groups beside large and old ones in one shard. See docs/benchmarks.md.

Usage: PYTHONPATH=tests .venv/bin/python bench/old_shard.py LISTCAST_EXECUTABLE PARENT_DIRECTORY [--scale FACTOR]
"""

import argparse
import collections
import contextlib
import itertools
import multiprocessing
import os
import re
import socket
import struct
import tempfile
import time
from collections.abc import Callable, Iterable, Iterator
from dataclasses import dataclass
from functools import partial
from multiprocessing.connection import Connection
from pathlib import Path

from harness import Cluster, Node, Stream, encode_payload, generate_peer_id, poll_until, require
from harness.messages import Item
from harness.raw_mqtt import PacketType, encode_packet, encode_string, encode_subscribe

SMALL_GROUPS = [f"small-{index}" for index in range(16)]
PROBE_RATE, CHURN_RATE, PRESENCE_RATE = 200, 500, 100
# A shard splits if both of its halves get 16,000 calls within 2 s. A new session takes about 14.
SESSION_RATE_PER_EDGE, SPLIT_WINDOW_S = 450, 2
LOAD_DELETION_COUNT, MAX_UNANSWERED_COUNT = 1000, 3000
MIN_PHASE_S = 10
SEGMENT_SEND_COUNT = 17
CONNECTION_BATCH_LENGTH = 200
TIMEOUT = {"timeout_ms": 120_000}
PROCESSES = multiprocessing.get_context("fork")


@dataclass
class Sizes:
    """The first four are limited per group, so a scale above 1 adds groups."""

    member_count: int
    former_count: int
    key_count: int
    tombstone_count: int
    segment_count: int
    session_count: int
    group_count: int

    @staticmethod
    def from_scale(scale: float) -> "Sizes":
        counts = [max(1, int(count * min(scale, 1))) for count in (40_000, 300_000, 200_000, 99_000, 10_000)]
        return Sizes(*counts, max(1, int(100_000 * scale)), max(1, int(scale)))  # type: ignore[call-arg]


def get_member_id(index: int) -> str:
    return f"{(index * 0x9E3779B97F4A7C15F39CC0605CEDC835 + 1) % (1 << 127):032x}"


def create_send(group: str, payload: bytes = b"hi", **fields: object) -> Item:
    return {"op": "send", "group": group, "payload": encode_payload(payload), **fields} | TIMEOUT


def run_calls(node: Node, requests: Iterable[Item], window: int = 300) -> None:
    """Repeats the calls that are refused as `overloaded`, and requires that all others succeed."""
    remaining, unanswered, retries = enumerate(requests), dict[int, Item](), list[tuple[int, Item]]()
    with contextlib.closing(Stream(node)) as stream:
        while True:
            batch, retries = [*retries, *itertools.islice(remaining, window - len(unanswered) - len(retries))], []
            unanswered.update(batch)
            if not unanswered:
                return
            stream.send_requests(*(request | {"id": index} for index, request in batch))
            for answer in stream.receive_items():
                request = unanswered.pop(answer["id"])
                if answer.get("code") == "overloaded":
                    retries.append((answer["id"], request))
                else:
                    require(answer["type"] == "result", f"{request} failed: {answer}")


def generate_replacements(group: str, sizes: Sizes, indexes: Iterable[int]) -> Iterator[Item]:
    """For each index, a peer joins `group`, the oldest member leaves, and a message is sent."""
    for index in indexes:
        yield {"op": "join", "group": group, "peer": get_member_id(index + sizes.member_count)} | TIMEOUT
        yield {"op": "leave", "group": group, "peer": get_member_id(index)} | TIMEOUT
        yield create_send(group)


def fill_roster(node: Node, group: str, sizes: Sizes) -> None:
    members = [get_member_id(index) for index in range(sizes.member_count)]
    run_calls(node, [{"op": "create", "group": group, "members": members} | TIMEOUT])
    run_calls(node, generate_replacements(group, sizes, range(sizes.former_count)))


def fill_presence_list(node: Node, group: str, sizes: Sizes) -> None:
    run_calls(node, [{"op": "create", "group": group, "members": ["self", generate_peer_id()], "compact": True}])
    run_calls(node, (create_send(group, key=f"user-{index}", leased=True) for index in range(sizes.key_count)))


def create_deletion(group: str, index: int) -> Item:
    return {"op": "delete_message", "group": group, "sequence": index + 1} | TIMEOUT


def fill_tombstones(node: Node, group: str, sizes: Sizes) -> None:
    run_calls(node, [{"op": "create", "group": group, "members": [generate_peer_id()]}])
    pairs = ((create_send(group), create_deletion(group, index)) for index in range(sizes.tombstone_count))
    run_calls(node, itertools.chain(itertools.chain.from_iterable(pairs), [create_send(group)] * LOAD_DELETION_COUNT))


def fill_segments(node: Node, group: str, segment_count: int) -> None:
    run_calls(node, [{"op": "create", "group": group, "members": [generate_peer_id()]}])
    run_calls(node, itertools.repeat(create_send(group, bytes(4000)), segment_count * SEGMENT_SEND_COUNT), 100)


def store_sessions(port: int, indexes: range, expiry_time: float, has_filters: bool) -> None:
    """Each device connects, subscribes to two groups of six if `has_filters`, and disconnects."""
    batch_time = 0.0
    for start in range(0, len(indexes), CONNECTION_BATCH_LENGTH):
        time.sleep(max(0, batch_time - time.monotonic()) * has_filters)
        batch_time = time.monotonic() + CONNECTION_BATCH_LENGTH / SESSION_RATE_PER_EDGE
        batch = indexes[start : start + CONNECTION_BATCH_LENGTH]
        connections = [socket.create_connection(("127.0.0.1", port), 120) for _ in batch]
        header = struct.pack(">BBHBBI", 5, 0, 0, 5, 0x11, max(1, round(expiry_time - time.monotonic())))
        for index, connection in zip(batch, connections, strict=True):
            body = encode_string("MQTT") + header + encode_string(f"device-{index}")
            connection.sendall(encode_packet(PacketType.CONNECT, body))
        for index, connection in zip(batch, connections, strict=True):
            answer = connection.recv(4096)
            require(answer[2:4] == bytes([not has_filters, 0]), f"device {index} got the CONNACK {answer!r}")
            if has_filters:
                connection.sendall(encode_subscribe([f"room-{index // 6}/#", f"team-{index // 6}/#"]))
        for index, connection in zip(batch, connections, strict=True):
            require(not has_filters or connection.recv(4096).endswith(b"\1\1"), f"device {index} got no SUBACK")
            connection.sendall(encode_packet(PacketType.DISCONNECT))
        for connection in connections:
            connection.recv(4096)
            connection.close()


def run_in_parallel(tasks: Iterable[Callable[[], None]]) -> None:
    processes = [PROCESSES.Process(target=task, daemon=True) for task in tasks]
    for process in processes:
        process.start()
    for process in processes:
        process.join()
        require(process.exitcode == 0, f"a task has exited with {process.exitcode}")


def run_probe(node: Node, pipe: Connection) -> None:
    """Sends to `SMALL_GROUPS` at `PROBE_RATE`. Answers each request on `pipe` with the latencies since the last one.

    A latency runs from the scheduled time to the delivery, and that of a failed send is infinite.
    """
    stream, start_time, sent_count = Stream(node, 0.001), time.monotonic(), 0
    stream.require_result("subscribe")
    latencies, last_indexes, undelivered = list[float](), dict[str, int](), dict[str, int]()
    while True:
        while sent_count < (time.monotonic() - start_time) * PROBE_RATE:
            send = create_send(SMALL_GROUPS[sent_count % len(SMALL_GROUPS)], b"%d" % sent_count, id=sent_count)
            stream.send_requests(send)
            undelivered[send["payload"]], sent_count = sent_count, sent_count + 1
        for item in stream.receive_items():
            if item["type"] == "message":
                index = undelivered.pop(item["payload"])
                require(index > last_indexes.get(item["group"], -1), f"message {index} is out of order")
                last_indexes[item["group"]] = index
                latencies.append(time.monotonic() - start_time - index / PROBE_RATE)
                stream.send_requests({"op": "ack", "group": item["group"], "sequence": item["sequence"]})
            elif item["type"] == "error":
                require(item["outcome"] == "refused", f"a send has failed: {item}")
                del undelivered[encode_payload(b"%d" % item["id"])]
                latencies.append(float("inf"))
        if pipe.poll():
            pipe.recv()
            oldest_index = min(undelivered.values(), default=sent_count)
            require(sent_count - oldest_index < 150 * PROBE_RATE, f"message {oldest_index} is not delivered")
            pipe.send(latencies)
            latencies = []


def run_load(admin: Node, gateway: Node, sizes: Sizes, pipe: Connection) -> None:
    """Replaces members, updates leased keys and deletes a message a second. Reports the failed calls on `pipe`."""
    keys = (f"user-{index * 7919 % sizes.key_count}" for index in itertools.count())
    deletions = map(
        partial(create_deletion, "moderated-0"),
        range(sizes.tombstone_count, sizes.tombstone_count + LOAD_DELETION_COUNT),
    )
    admin_stream, gateway_stream = Stream(admin, 0.002), Stream(gateway, 0.002)
    sources = [
        (admin_stream, 3 * CHURN_RATE, generate_replacements("roster-0", sizes, itertools.count(sizes.former_count))),
        (admin_stream, 1, deletions),
        (gateway_stream, PRESENCE_RATE, (create_send("presence-0", key=key, leased=True) for key in keys)),
    ]
    previous_time, codes, unanswered_count = time.monotonic(), collections.Counter[str](), 0
    while True:
        now = time.monotonic()
        for stream, rate, requests in sources:
            count = int(now * rate) - int(previous_time * rate)
            if unanswered_count > MAX_UNANSWERED_COUNT:
                codes["skipped"] += count
                continue
            batch = [request | {"id": 1} for request in itertools.islice(requests, count)]
            stream.send_requests(*batch)
            unanswered_count += len(batch)
        previous_time = now
        answers = admin_stream.receive_items() + gateway_stream.receive_items()
        unanswered_count -= len(answers)
        codes.update(answer["code"] for answer in answers if "code" in answer)
        if pipe.poll():
            pipe.recv()
            pipe.send(dict(codes))
            codes.clear()


def read_process_file(node: Node, name: str) -> str:
    return Path(f"/proc/{node.process.pid}/{name}").read_text()


def get_cpu_seconds(node: Node) -> float:
    fields = read_process_file(node, "stat").rpartition(")")[2].split()
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")


def take_peak_mebibytes(node: Node) -> int:
    """Returns the peak of the resident memory since the last call."""
    peak_kibibytes = int(re.findall(r"VmHWM:\s+(\d+)", read_process_file(node, "status"))[0])
    Path(f"/proc/{node.process.pid}/clear_refs").write_text("5")
    return peak_kibibytes >> 10


class Benchmark:
    def __init__(self, cluster: Cluster, sizes: Sizes) -> None:
        self.cluster, self.sizes, self.pipes = cluster, sizes, list[Connection]()
        cluster.add_nodes(4, 3)
        self.admin, self.gateway, self.prober = cluster.member_nodes
        self.mqtt_ports = [self.add_edge() for _ in range(2)]

    def add_edge(self) -> int:
        with socket.create_server(("127.0.0.1", 0)) as listener:
            port = int(listener.getsockname()[1])
        self.cluster.add_member(arguments=["--mqtt-anonymous", f"--mqtt=127.0.0.1:{port}"])
        return port

    def list_running_nodes(self) -> list[Node]:
        return [node for node in self.cluster.storage_nodes if node.is_running()]

    def find_primary(self) -> Node:
        return next(node for node in self.list_running_nodes() if node.get_field("primary_shards"))

    def find_follower(self) -> Node:
        followers = (node for node in self.list_running_nodes() if not node.get_field("primary_shards"))
        return max(followers, key=lambda node: node.get_metric("shard_groups"))

    def get_metric(self, name: str) -> int:
        """Returns the maximum over the storage nodes."""
        return int(max(node.get_metric(f"shard_{name}") for node in self.list_running_nodes()))

    def start_worker(self, run: Callable[[Connection], None]) -> None:
        pipe, worker_pipe = PROCESSES.Pipe()
        PROCESSES.Process(target=run, args=[worker_pipe], daemon=True).start()
        self.pipes.append(pipe)

    def take_reports(self) -> list[Iterable[float]]:
        for pipe in self.pipes:
            pipe.send(None)
            require(pipe.poll(60), "a worker has stopped")
        return [pipe.recv() for pipe in self.pipes]

    def run_phase(self, name: str, action: Callable[[], str | None] = str) -> None:
        """Prints the small groups' latencies, the storage nodes' costs, and the result of `action`."""
        self.take_reports()
        start_time = time.monotonic()
        start_cpu_seconds = {node.process: get_cpu_seconds(node) for node in self.list_running_nodes()}
        result = action()
        time.sleep(max(0, start_time + MIN_PHASE_S - time.monotonic()))
        (latencies, *codes), duration_s, nodes = (
            self.take_reports(),
            time.monotonic() - start_time,
            self.list_running_nodes(),
        )
        ordered = sorted(latencies)
        quantiles = [f"{1000 * ordered[int(share * (len(ordered) - 1))]:7.1f}" for share in (0.5, 0.99, 1)]
        cpu_seconds = max(get_cpu_seconds(node) - start_cpu_seconds.get(node.process, 0) for node in nodes)
        costs = f"{100 * cpu_seconds / duration_s:5.0f} {max(map(take_peak_mebibytes, nodes)):6}"
        print(f"{name:16} {duration_s:4.0f}", *quantiles, costs, *filter(None, [result, *codes]), flush=True)

    def list_session_tasks(self, expiry_s: float, has_filters: bool) -> list[Callable[[], None]]:
        count, step, expiry_time = self.sizes.session_count, len(self.mqtt_ports), time.monotonic() + expiry_s
        return [
            partial(store_sessions, port, range(start, count, step), expiry_time, has_filters)
            for start, port in enumerate(self.mqtt_ports)
        ]

    def fill_groups(self) -> None:
        for index in range(self.sizes.group_count):
            for fill_group, node, name in [
                (fill_tombstones, self.admin, "moderated"),
                (fill_presence_list, self.gateway, "presence"),
                (fill_roster, self.admin, "roster"),
            ]:
                fill_group(node, f"{name}-{index}", self.sizes)
                time.sleep(SPLIT_WINDOW_S)
        # Some segments are left after the purge of one group.
        for group in ("backlog-0", "backlog-1"):
            fill_segments(self.gateway, group, self.sizes.segment_count // 2)
            time.sleep(SPLIT_WINDOW_S)

    def fill_shard(self) -> str:
        run_in_parallel([self.fill_groups, *self.list_session_tasks(86_400, True)])
        require(poll_until(lambda: self.get_metric("sealing_shards") == 0, 600, 1), "the sealing has not ended")
        names = ["groups", "recipients", "archived_recipients", "segments"]
        counts = ", ".join(f"{self.get_metric(name)} {name}" for name in names)
        return f"{counts}, {self.cluster.get_status()['shard_count']} shards"

    def time_calls(self, node: Node, *requests: Item) -> str:
        results = []
        with contextlib.closing(Stream(node)) as stream:
            for request in requests:
                start_time = time.monotonic()
                answer = stream.wait_for_answer(stream.start_call(**request, timeout_ms=TIMEOUT["timeout_ms"]), 130)
                results.append(f"{request['op']} {answer.get('code', 'ok')} in {time.monotonic() - start_time:.2f} s")
        return ", ".join(results)

    def read_roster(self) -> str:
        receipts = {"op": "receipts", "group": "roster-0", "sequence": self.sizes.former_count // 2, "limit": 100}
        return self.time_calls(self.admin, receipts, {"op": "show", "group": "roster-0"})

    def purge_groups(self) -> str:
        results = self.time_calls(self.admin, {"op": "purge", "group": "roster-0"})
        return f"{results}, {self.time_calls(self.gateway, {'op': 'purge', 'group': 'backlog-0'})}"

    def restart_node(self, node: Node) -> str:
        node.kill_process()
        start_time = time.monotonic()
        node.start()
        ready_time = time.monotonic()
        self.cluster.wait_until_settled()
        return f"ready in {ready_time - start_time:.1f} s"

    def drain_node(self) -> None:
        node = self.find_follower()
        node.run_command("peer", "drain", "--timeout=10m", timeout_s=600)
        node.process.wait(600)

    def expire_sessions(self) -> None:
        """All devices resume their sessions, and give them the same expiry time."""
        run_in_parallel(self.list_session_tasks(self.sizes.session_count / 3000, False))
        max_count = 2 * self.sizes.group_count + len(SMALL_GROUPS) + 100
        require(poll_until(lambda: self.get_metric("groups") < max_count, 600, 1), "the sessions have not expired")

    def expire_messages(self) -> str:
        """After seven retention periods, the former members are dropped too."""
        self.admin.run_command("cluster", "settings", "--retention=4s")
        max_count = self.sizes.group_count * self.sizes.member_count + 60 * CHURN_RATE
        time.sleep(30)
        is_dropped = poll_until(lambda: self.get_metric("archived_recipients") < max_count, 300, 1)
        return "" if is_dropped else f"{self.get_metric('archived_recipients')} recipients are still archived"

    def run(self) -> None:
        run_calls(self.prober, [{"op": "create", "group": group, "members": ["self"]} for group in SMALL_GROUPS])
        self.start_worker(partial(run_probe, self.prober))
        print("phase               s  p50 ms  p99 ms  max ms CPU %    MiB")
        self.run_phase("empty shard")
        self.run_phase("empty failover", lambda: self.restart_node(self.find_primary()))
        self.run_phase("filling", self.fill_shard)
        self.run_phase("idle")
        self.start_worker(partial(run_load, self.admin, self.gateway, self.sizes))
        self.run_phase("load", partial(time.sleep, 2 * MIN_PHASE_S))
        self.run_phase("receipts", self.read_roster)
        self.run_phase("restart", lambda: self.restart_node(self.find_follower()))
        self.run_phase("failover", lambda: self.restart_node(self.find_primary()))
        self.run_phase("purge", self.purge_groups)
        self.run_phase("drain", self.drain_node)
        self.run_phase("lease end", lambda: self.time_calls(self.gateway, {"op": "leave", "group": "presence-0"}))
        self.run_phase("message expiry", self.expire_messages)
        self.run_phase("session expiry", self.expire_sessions)
        for worker in PROCESSES.active_children():
            worker.kill()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("executable", type=Path)
    parser.add_argument("parent_directory", type=Path, help="receives a temporary directory for the nodes' data")
    parser.add_argument("--scale", type=float, default=1, help="multiplies all sizes, except the segments above 1")
    options = parser.parse_args()
    arguments = ["--shards=1", "--replicas=3", "--write-quorum=2", "--seal-size=1MiB"]
    with (
        tempfile.TemporaryDirectory(dir=options.parent_directory) as directory,
        Cluster(Path(directory), init_arguments=arguments, executable=options.executable) as cluster,
    ):
        Benchmark(cluster, Sizes.from_scale(options.scale)).run()


if __name__ == "__main__":
    main()
