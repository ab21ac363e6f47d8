"""Runs real `listcast node` processes for tests and benchmarks. docs/testing.md shows how to write a test."""

from .cluster import Cluster, start_host_cluster
from .disks import build_shim, fill_disk, resize_disk, set_disk_fault
from .driver import DRIVER_COMMANDS, Driver, connect_client, connect_driver, get_error, get_result
from .executables import RELEASE_EXECUTABLE, REPOSITORY, get_executable
from .messages import encode_payload, find_delivery_error, generate_peer_id, get_messages, summarize_events
from .namespaces import run_shell
from .networks import HTTP_CLIENT, Bridge, HostLoopback, NameServer, PrivateLoopback, Router
from .node import HttpError, Node
from .packet_filter import drop_packets, heal_network, partition_nodes
from .polling import TIMEOUT, SetupError, poll_until, print_line, require, wait_until
from .proxy import Proxy
from .stream import Stream, Subscription

__all__ = [
    "DRIVER_COMMANDS",
    "HTTP_CLIENT",
    "RELEASE_EXECUTABLE",
    "REPOSITORY",
    "TIMEOUT",
    "Bridge",
    "Cluster",
    "Driver",
    "HostLoopback",
    "HttpError",
    "NameServer",
    "Node",
    "PrivateLoopback",
    "Proxy",
    "Router",
    "SetupError",
    "Stream",
    "Subscription",
    "build_shim",
    "connect_client",
    "connect_driver",
    "drop_packets",
    "encode_payload",
    "fill_disk",
    "find_delivery_error",
    "generate_peer_id",
    "get_error",
    "get_executable",
    "get_messages",
    "get_result",
    "heal_network",
    "partition_nodes",
    "poll_until",
    "print_line",
    "require",
    "resize_disk",
    "run_shell",
    "set_disk_fault",
    "start_host_cluster",
    "summarize_events",
    "wait_until",
]
