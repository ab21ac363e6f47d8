"""Extends support.py: each node has a network namespace, and the script's namespace routes between them."""

import asyncio
import collections
import ctypes
import json
import os
import socket
import subprocess

import support
from support import BINARY, PORT, Connection, get_parameter, get_time, print_line, wait_until

LIBC = ctypes.CDLL(None, use_errno=True)
USES_IPV6 = bool(os.environ.get("IPV6"))
LISTEN_IP = os.environ.get("LISTEN_IP", "[::]" if USES_IPV6 else "0.0.0.0")
MTU = get_parameter("MTU", 1500)


def run_shell(command, prefix=()):
    subprocess.run([*prefix, "sh", "-ec", command], check=True)


def format_ip(subnet, index):
    return f"fd00:{subnet}::{index + 1}" if USES_IPV6 else f"10.0.{subnet}.{index + 1}"


def format_address(ip):
    return f"[{ip}]:{PORT}" if ":" in ip else f"{ip}:{PORT}"


def set_forward_rules(rules):
    chain = "chain forward {\ntype filter hook forward priority 0;\n" + "".join(rule + "\n" for rule in rules) + "}\n"
    script = f"table inet faults\ndelete table inet faults\ntable inet faults {{\n{chain}}}\n"
    subprocess.run(["nft", "-f", "-"], input=script, text=True, check=True)


def cut_links(pairs):
    elements = ", ".join(f'"v{source.index}" . "v{target.index}"' for source, target in pairs)
    set_forward_rules([f"iifname . oifname {{ {elements} }} drop"] if elements else [])


class RoutedNode(support.Node):
    def __init__(self, *arguments, **options):
        super().__init__(*arguments, **options)
        holder = subprocess.Popen(["unshare", "-n", "sh", "-c", "echo; exec sleep 3000"], stdout=subprocess.PIPE)
        holder.stdout.readline()
        self.cluster.processes.append(holder)
        self.namespace_path = f"/proc/{holder.pid}/ns/net"
        self.prefix, self.device, self.ip = ["nsenter", f"--net={self.namespace_path}"], f"v{self.index}", None
        run_shell(
            "echo 1 >/proc/sys/net/ipv4/ip_forward; echo 1 >/proc/sys/net/ipv6/conf/all/forwarding;"
            f"ip link add {self.device} mtu {MTU} type veth peer name eth0 mtu {MTU} netns {holder.pid};"
            f"ip link set {self.device} up; ip addr add 10.255.0.1/32 dev {self.device};"
            f"ip addr add fe80::1/64 dev {self.device} nodad"
        )
        run_shell("ip link set lo up; ip link set eth0 gso_max_segs 1 up", self.prefix)
        self.set_ip(format_ip(1, self.index))

    def set_ip(self, ip):
        """Replace the node's address with `ip`, or remove it if `ip` is None."""
        if self.ip:
            run_shell("ip addr flush dev eth0 scope global", self.prefix)
            run_shell(f"ip route del {self.ip} dev {self.device}")
        self.ip = ip
        if ip:
            gateway = "fe80::1" if USES_IPV6 else "10.255.0.1"
            run_shell(
                f"ip addr add {ip} dev eth0 {'nodad' * USES_IPV6}; ip route replace default via {gateway} dev eth0 onlink",
                self.prefix,
            )
            run_shell(f"ip route replace {ip} dev {self.device}")

    def create_socket(self):
        with open("/proc/thread-self/ns/net") as original, open(self.namespace_path) as target:
            assert LIBC.setns(target.fileno(), 0) == 0
            client = socket.socket()
            assert LIBC.setns(original.fileno(), 0) == 0
        try:
            client.settimeout(1)
            client.connect(("127.0.0.1", PORT))
        except OSError:
            client.close()
            raise
        return client

    def start_process(self):
        seeds = self.seeds or [format_address(node.ip) for node in self.cluster.nodes[:3] if node.ip]
        command = [*self.prefix, BINARY, "node", "--data-dir", self.directory]
        command += ["--secret-file", getattr(self, "secret_file", self.cluster.secret_file)]
        command += ["--listen", f"{LISTEN_IP}:{PORT}", "--api", f"127.0.0.1:{PORT}", "--host", self.host]
        command += ["--seed", ",".join(seeds)] if self.index or not os.environ.get("FOUNDER_WITHOUT_SEEDS") else []
        command += [] if self.is_storage else ["--no-storage"]
        command += [*(["--site", self.site] if self.site else []), *self.arguments]
        with open(self.log_file, "ab") as log:
            self.process = subprocess.Popen(command, stdin=subprocess.DEVNULL, stdout=log, stderr=log)
        self.cluster.processes.append(self.process)
        self.is_paused = False
        self.client_task = self.client_task or asyncio.ensure_future(self.run_client())

    async def run_client(self):
        while True:
            await asyncio.sleep(0.2)
            try:
                self.get_token()
                loop = asyncio.get_running_loop()
                _, connection = await loop.create_connection(lambda: Connection(self), sock=self.create_socket())
            except OSError:
                continue
            if not await connection.upgraded:
                continue
            self.connection = connection
            while self.is_subscribing and not connection.closed.done():
                answer = await connection.start_call({"op": "subscribe", "cursors": self.cursors, "takeover": True})
                if answer["type"] == "result":
                    break
                await asyncio.sleep(0.5)
            await connection.closed
            self.connection = None

    async def send_http(self, method, path, body=None, timeout_s=15):
        async def exchange_request():
            reader, writer = await asyncio.open_connection(sock=self.create_socket())
            try:
                content = b"" if body is None else json.dumps(body).encode()
                head = (
                    f"{method} {path} HTTP/1.0\r\nHost: localhost\r\nAuthorization: Bearer {self.get_token('operator')}"
                )
                writer.write(f"{head}\r\nContent-Length: {len(content)}\r\n\r\n".encode() + content)
                head, _, text = (await reader.read()).decode().partition("\r\n\r\n")
                return int(head.split()[1]), json.loads(text) if text.startswith("{") else text
            finally:
                writer.close()

        try:
            return await asyncio.wait_for(exchange_request(), timeout_s)
        except (TimeoutError, OSError, IndexError) as error:
            return 0, {"code": repr(error)}


support.Node = RoutedNode


async def create_groups(cluster, group_count=12):
    groups = {f"group-{index}": list(cluster.nodes) for index in range(group_count)}
    for group, members in groups.items():
        await cluster.nodes[0].require_operation("create", group=group, members=[node.peer_id for node in members])
    return groups


async def wait_for_service(cluster, groups, label, timeout_s=60):
    """Return whether, within `timeout_s`, every running node sends to every group and receives all saved messages."""
    start_time = get_time()
    while get_time() - start_time < timeout_s:
        nodes = [node for node in cluster.nodes if not getattr(node, "is_excluded", False)]
        pairs = [(node, group) for node in nodes for group in groups]
        answers = await asyncio.gather(*(node.send_message(group, 3000, timeout_ms=5000) for node, group in pairs))
        failures = collections.Counter(
            (node, answer["code"], answer["outcome"]) for (node, _), answer in zip(pairs, answers) if "code" in answer
        )
        count_missing = lambda: collections.Counter(node for node, _ in cluster.count_missing(groups) if node in nodes)
        if not failures and await wait_until(lambda: not count_missing(), 8) is not None:
            print_line(f"{label}: served after {get_time() - start_time:.1f} s")
            return True
        await asyncio.sleep(1)
    print_line(f"{label}: NOT SERVED after {timeout_s} s: {dict(failures)}; groups behind: {dict(count_missing())}")
    for node in cluster.nodes:
        print(" ", node, node.ip, "exit code", node.process.poll(), str(await node.send_http("GET", "/healthz"))[:170])
    return False


def bind_file(cluster, path):
    """Return a file that replaces `path` for this process and its children."""
    replacement = cluster.directory / os.path.basename(path)
    replacement.touch()
    assert LIBC.unshare(0x20000) == 0  # CLONE_NEWNS
    run_shell(f"mount --make-rprivate /; mount --bind {replacement} {path}")
    return replacement
