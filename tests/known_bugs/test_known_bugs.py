"""Runs one script for each open bug of docs/known-issues.md, as a test that is expected to fail."""

import re
import tomllib
from pathlib import Path

import pytest

DIRECTORY = Path(__file__).parent
REPOSITORY = DIRECTORY.parents[1]
SCRIPTS = tomllib.loads((DIRECTORY / "scripts.toml").read_text())["issues"]


@pytest.mark.xfail(reason="a known issue", raises=AssertionError, strict=False)
@pytest.mark.parametrize("script", [DIRECTORY / script for script in SCRIPTS.values()], ids=list(SCRIPTS))
def test_promise_holds(script_runs, script):
    exit_code, output = script_runs[script].result()
    if exit_code not in (0, 1):
        pytest.skip(f"no verdict, with exit code {exit_code}: {output[-200:]}")
    assert exit_code == 0, output


def test_each_script_has_a_known_issue_and_each_known_issue_a_script():
    known_issues = (REPOSITORY / "docs/known-issues.md").read_text()
    assert sorted(re.findall(r"^\| (\d{3}) \|", known_issues, re.MULTILINE)) == sorted(SCRIPTS)
    assert [script for script in SCRIPTS.values() if not (DIRECTORY / script).is_file()] == []
