#!/usr/bin/env python3
"""Measures the latency of sends beside backups, and times a backup, an incremental one, a verification and a restore.

Usage: bench/backup.py LISTCAST BACKUP_DIRECTORY --preload-backlog SIZE [further arguments of `listcast bench`]
"""

import itertools
import json
import shutil
import subprocess
import sys
import tempfile
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

# The --max-rate of the backups in each phase. The last phase has the incremental backup.
MAX_RATES = [None, "64MiB", "0"] * 3 + [None]
SEND_RATE, PHASE_SECONDS = 5000, 8
EXECUTABLE = sys.argv[1]


def time_command(label: str, *arguments: str | Path) -> None:
    start_time = time.monotonic()
    subprocess.run([EXECUTABLE, "cluster", *arguments], check=True, stdout=subprocess.DEVNULL)
    print(f"{label}: {time.monotonic() - start_time:.1f} s")


def repeat_backups(directory: Path, node_argument: str, max_rate: str, stop: threading.Event) -> None:
    """Takes full backups until `stop` is set, and names the complete ones `complete-TIME`."""
    destination = directory / "running"
    command = [EXECUTABLE, "cluster", "backup", str(destination), f"--max-rate={max_rate}", node_argument]
    while not stop.is_set():
        destination.mkdir()
        process = subprocess.Popen(command, stdout=subprocess.PIPE, text=True)
        while process.poll() is None and not stop.wait(0.02):
            pass
        process.kill()
        print(f"--max-rate {max_rate}:", *process.communicate()[0].splitlines()[-1:])
        # Deleting it now would disturb the next phase.
        name = "complete" if process.returncode == 0 else "incomplete"
        destination.rename(directory / f"{name}-{time.time_ns()}")


def find_backup(directory: Path) -> Path:
    """Returns the last complete backup. If none has ended within a phase, the incremental one continues the last."""
    return max(list(directory.glob("complete-*")) or directory.iterdir())


def run_phases(directory: Path, backup_directory: Path) -> str:
    """Returns the report of `listcast bench`."""
    command = [EXECUTABLE, "bench", "--json", f"--dir={directory}/nodes", "--nodes=8", f"--duration={PHASE_SECONDS}s"]
    command += [f"--rate={','.join([str(SEND_RATE)] * len(MAX_RATES))}", "--preload-payload-bytes=4000", *sys.argv[3:]]
    with (directory / "report").open("w") as report, ThreadPoolExecutor(1) as executor:
        bench = subprocess.Popen(command, stdout=report, stderr=subprocess.PIPE, text=True)
        assert bench.stderr
        last_lines = (line for line in bench.stderr if is_last_second(line))
        stop, futures, node_argument = threading.Event(), [], f"--data-dir={directory}/nodes/node-0"
        for max_rate, _ in zip(MAX_RATES, last_lines, strict=False):
            stop.set()
            stop = threading.Event()
            if max_rate:
                futures.append(executor.submit(repeat_backups, backup_directory, node_argument, max_rate, stop))
        stop.set()
        try:
            for future in futures:
                future.result()
            time_command("incremental", "backup", find_backup(backup_directory), node_argument)
        finally:
            bench.communicate()
    return (directory / "report").read_text()


def is_last_second(line: str) -> bool:
    """Returns whether `line` is the progress of the last second of a phase, as in `load  8/8 s: ...`."""
    elapsed, _, duration = line.partition(" s:")[0].rpartition(" ")[2].partition("/")
    return elapsed == duration != ""


def main() -> None:
    with tempfile.TemporaryDirectory() as path, tempfile.TemporaryDirectory(dir=sys.argv[2]) as backup_path:
        directory, backup_directory = Path(path), Path(backup_path)
        report = json.loads(run_phases(directory, backup_directory))
        shutil.rmtree(directory / "nodes")
        backup = find_backup(backup_directory)
        time_command("verify", "backup", backup, "--verify")
        time_command("restore", "restore", backup, f"--data-dir={directory}/new", f"--secret-file={directory}/secret")
    phases = list(zip(MAX_RATES[:-1], report["phases"][1:], strict=False))
    for max_rate, field in itertools.product(MAX_RATES[:3], ["p50_ms", "p99_ms", "max_ms"]):
        values = [phase["acknowledgment"][field] for rate, phase in phases if rate == max_rate]
        print(f"{field} of sends,", f"--max-rate {max_rate}:" if max_rate else "no backup:", *values)
    sys.exit(0 if report["is_correct"] else "the audit has failed")


if __name__ == "__main__":
    main()
