"""Disk faults, through small tmpfs mounts and libraries that replace calls of the C library."""

import contextlib
import functools
import os
import subprocess
import tempfile
from pathlib import Path
from typing import Literal

from .namespaces import run_shell
from .node import Node

# Each needs the environment of `build_shim()`. disk_faults.c defines them.
DiskFault = Literal["read", "flaky-read", "slow-read", "hung-read", "write", "flaky-write", "slow-write", "hung-write"]


@functools.cache
def compile_library(source: str) -> int:
    """Returns the descriptor of a shared library in memory, which no full or failing disk affects."""
    descriptor = os.memfd_create("shim")
    with tempfile.NamedTemporaryFile() as output:
        command = ["gcc", "-shared", "-fPIC", "-x", "c", "-o", output.name, "-", "-ldl"]
        subprocess.run(command, input=source, text=True, check=True)
        os.write(descriptor, Path(output.name).read_bytes())
    return descriptor


def build_shim(source: str | None = None) -> dict[str, str]:
    """Compiles the C code `source`, by default that of `set_disk_fault`. Returns the environment that preloads it."""
    descriptor = compile_library(source or Path(__file__).with_name("disk_faults.c").read_text())
    return {"LD_PRELOAD": f"/proc/{os.getpid()}/fd/{descriptor}"}


def set_disk_fault(node: Node, fault: DiskFault, is_active: bool = True) -> None:
    path = Path(f"{node.disk}.{fault}")
    if is_active:
        path.touch()
    else:
        path.unlink(missing_ok=True)


def fill_disk(node: Node) -> Path:
    """Takes all free space of a node that was created with `disk_mib`. Returns the file that holds it."""
    if not node.disk.is_mount():
        raise ValueError(f"{node} has no `disk_mib`")
    with (node.disk / "filler").open("ab", buffering=0) as file, contextlib.suppress(OSError):
        while True:
            file.write(bytes(1 << 20))
    return node.disk / "filler"


def resize_disk(node: Node, size_mib: float) -> None:
    run_shell(f"mount -o remount,size={int(size_mib * 2**20)} {node.disk}")
