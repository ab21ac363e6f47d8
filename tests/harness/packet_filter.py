"""Drops packets in a test's network namespace."""

from collections.abc import Iterable

from .namespaces import require_private_network, run_shell
from .node import Node

UDP = "meta l4proto udp"


def add_rule(family: str, table: str, hook: str, rule: str) -> None:
    require_private_network()
    chain = f"chain {hook} {{ type filter hook {hook} priority 0;\n{rule}\n}}"
    run_shell(f"nft 'table {family} {table} {{ {chain}; }}'")


def format_ip_set(nodes: Iterable[Node]) -> str:
    return "{ " + ", ".join(node.ip for node in nodes) + " }"


def drop_packets(condition: str, table: str = "faults") -> None:
    """Drops the packets on the loopback interface that match the nft expression `condition`."""
    add_rule("inet", table, "input", f"{condition} drop")


def partition_nodes(side: Iterable[Node], other_side: Iterable[Node]) -> None:
    """Drops the datagrams between two sides of a `PrivateLoopback`. The nodes' APIs stay reachable."""
    ips, other_ips = format_ip_set(side), format_ip_set(other_side)
    drop_packets(f"{UDP} ip saddr {ips} ip daddr {other_ips}")
    drop_packets(f"{UDP} ip saddr {other_ips} ip daddr {ips}")


def drop_node_packets(node: Node, direction: str, condition: str) -> None:
    """Drops the matching packets that a node on a `Bridge` receives (`direction` "input") or sends ("output")."""
    hook, interface = {"input": ("postrouting", "oifname"), "output": ("prerouting", "iifname")}[direction]
    add_rule("bridge", "faults", hook, f"{interface} port{node.index} {condition} drop")


def heal_network(table: str = "faults") -> None:
    """Removes the rules of `table`."""
    require_private_network()
    run_shell(
        "; ".join(f"nft 'table {family} {table}; delete table {family} {table}'" for family in ("inet", "bridge"))
    )
