"""Linux network and mount namespaces. Each one applies to a thread, and to the threads and processes that it starts."""

import contextlib
import ctypes
import os
import subprocess
from collections.abc import Iterator, Sequence
from pathlib import Path

from .polling import TIMEOUT, require

CLONE_FS, CLONE_NEWNS, CLONE_NEWNET = 0x200, 0x20000, 0x40000000
LIBC = ctypes.CDLL(None, use_errno=True)


def run_shell(script: str, prefix: Sequence[str] = ()) -> str:
    """Runs `script`, each of whose commands must succeed, and returns its output."""
    result = subprocess.run([*prefix, "sh", "-ec", script], capture_output=True, text=True, timeout=TIMEOUT)
    require(result.returncode == 0, f"{script!r} exited with {result.returncode}: {result.stderr}")
    return result.stdout


def call_libc(name: str, *arguments: int) -> None:
    if getattr(LIBC, name)(*arguments) != 0:
        raise OSError(ctypes.get_errno(), f"{name}{arguments} failed: {os.strerror(ctypes.get_errno())}")


@contextlib.contextmanager
def enter_network_namespace(path: Path) -> Iterator[None]:
    with open("/proc/thread-self/ns/net") as previous, path.open() as target:
        call_libc("setns", target.fileno(), CLONE_NEWNET)
        try:
            yield
        finally:
            call_libc("setns", previous.fileno(), CLONE_NEWNET)


@contextlib.contextmanager
def enter_new_namespaces() -> Iterator[None]:
    """Gives the calling thread its own mounts, and a network with only a loopback interface. Needs root."""
    working_directory = Path.cwd()
    with open("/proc/thread-self/ns/net") as network, open("/proc/thread-self/ns/mnt") as mounts:
        call_libc("unshare", CLONE_NEWNET | CLONE_NEWNS)
        try:
            run_shell("mount --make-rprivate /; ip link set lo up")
            yield
        finally:
            # A thread can only change its mount namespace while no other thread shares its root directory.
            call_libc("unshare", CLONE_FS)
            call_libc("setns", mounts.fileno(), CLONE_NEWNS)
            call_libc("setns", network.fileno(), CLONE_NEWNET)
            os.chdir(working_directory)


def require_private_network() -> None:
    """Guards the host's interfaces and packet filter against a fault that is meant for a test's namespace."""
    is_private = os.readlink("/proc/thread-self/ns/net") != INITIAL_NETWORK_NAMESPACE
    require(is_private, "network faults need the `namespaces` fixture, which `start_cluster` includes")


INITIAL_NETWORK_NAMESPACE = os.readlink("/proc/thread-self/ns/net")
