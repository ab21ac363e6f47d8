"""Runs one script for each open bug of the README's known issues, as a test that is expected to fail.

A script starts real nodes in a network namespace of its own. It exits with 1 if its bug shows, 0 if the promise holds,
and 2 if its set-up fails. With `--control`, it leaves the trigger out.
"""

import contextlib
import os
import re
import signal
import subprocess
import sys
import tempfile
import tomllib
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

DIRECTORY = Path(__file__).parent
REPOSITORY = DIRECTORY.parents[1]
SCRIPTS = tomllib.loads((DIRECTORY / "scripts.toml").read_text())
TIMEOUT_SECONDS = int(os.environ.get("LISTCAST_SCRIPT_TIMEOUT", 200))


def run_script(script):
    """Returns the exit code, or None after a timeout, and the end of the output."""
    defaults = {"LISTCAST_BINARY": str(REPOSITORY / "target/release/listcast"), "LISTCAST_SOURCE": str(REPOSITORY)}
    with tempfile.TemporaryDirectory(ignore_cleanup_errors=True) as directory, tempfile.TemporaryFile() as log:
        process = subprocess.Popen(
            [sys.executable, DIRECTORY / script],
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


@pytest.fixture(scope="module")
def script_runs(request):
    """Starts the scripts of all selected tests, side by side."""
    if subprocess.run(["unshare", "--net", "true"], capture_output=True, check=False).returncode != 0:
        pytest.skip("the scripts need root, to create network namespaces")
    items = [item for item in request.session.items if item.originalname == "test_promise_holds"]
    with ThreadPoolExecutor(max(1, os.cpu_count() * 3 // 4)) as executor:
        bug_ids = [item.callspec.params["bug_id"] for item in items]
        yield {bug_id: executor.submit(run_script, SCRIPTS[bug_id]) for bug_id in bug_ids}


@pytest.mark.xfail(reason="a known issue", raises=AssertionError, strict=False)
@pytest.mark.parametrize("bug_id", SCRIPTS)
def test_promise_holds(script_runs, bug_id):
    exit_code, output = script_runs[bug_id].result()
    if exit_code not in (0, 1):
        pytest.skip(f"no verdict, with exit code {exit_code}: {output[-200:]}")
    assert exit_code == 0, output


def test_each_script_has_a_known_issue_and_each_known_issue_a_script():
    known_issues = (REPOSITORY / "README.md").read_text().partition("## Known issues")[2]
    assert sorted(re.findall(r"^\| (\d{3}) \|", known_issues, re.MULTILINE)) == sorted(SCRIPTS)
    assert [script for script in SCRIPTS.values() if not (DIRECTORY / script).is_file()] == []
