"""Runs the scripts of fixed bugs that only real processes can show."""

import os
from pathlib import Path

import pytest

SCRIPTS = sorted(path for path in Path(__file__).parent.glob("*/*.py") if path.name != "support.py")


@pytest.mark.parametrize("script", SCRIPTS, ids=lambda script: script.stem)
def test_promise_holds(script_runs, script):
    if "PREVIOUS_BINARY" in script.read_text() and "LISTCAST_PREVIOUS_BINARY" not in os.environ:
        pytest.skip("LISTCAST_PREVIOUS_BINARY must name a build of 11f5469")
    exit_code, output = script_runs[script].result()
    assert exit_code == 0, output
