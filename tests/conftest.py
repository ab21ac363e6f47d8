"""Runs scripts that start real nodes, each in a network namespace of its own.

A script exits with 1 if its bug shows, 0 if the promise holds, and 2 if its set-up fails. With `--control`, it leaves
the trigger out.
"""

import contextlib
import os
import signal
import subprocess
import sys
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

REPOSITORY = Path(__file__).parents[1]
TIMEOUT_SECONDS = int(os.environ.get("LISTCAST_SCRIPT_TIMEOUT", 300))


def run_script(script):
    """Returns the exit code, or None after a timeout, and the end of the output."""
    defaults = {"LISTCAST_BINARY": str(REPOSITORY / "target/release/listcast"), "LISTCAST_SOURCE": str(REPOSITORY)}
    with tempfile.TemporaryDirectory(ignore_cleanup_errors=True) as directory, tempfile.TemporaryFile() as log:
        process = subprocess.Popen(
            [sys.executable, script],
            env=defaults | os.environ | {"TMPDIR": directory},
            stdin=subprocess.DEVNULL,
            stdout=log,
            stderr=log,
            start_new_session=True,
        )
        try:
            exit_code = process.wait(TIMEOUT_SECONDS)
        except subprocess.TimeoutExpired:
            exit_code = None
            process.terminate()
            with contextlib.suppress(subprocess.TimeoutExpired):
                process.wait(5)
        with contextlib.suppress(ProcessLookupError):
            os.killpg(process.pid, signal.SIGKILL)
        process.wait()
        log.seek(0)
        return exit_code, log.read().decode(errors="replace")[-1000:]


@pytest.fixture(scope="session")
def require_namespaces():
    if subprocess.run(["unshare", "--net", "nft", "list", "ruleset"], capture_output=True, check=False).returncode != 0:
        pytest.skip("network namespaces with packet filters need root and nft")


@pytest.fixture(scope="module")
def script_runs(request, require_namespaces):
    """Starts the `script` of each selected test of the module, side by side."""
    items = [item for item in request.session.items if item.module is request.module and "script" in item.fixturenames]
    with ThreadPoolExecutor(max(1, os.cpu_count() * 3 // 4)) as executor:
        scripts = [item.callspec.params["script"] for item in items]
        yield {script: executor.submit(run_script, script) for script in scripts}
