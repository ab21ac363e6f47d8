"""The plugin lets no broken test of a known issue pass unnoticed, and no skip in CI."""

import os
import subprocess
import sys

import pytest

from harness import REPOSITORY


def run_test(directory, source, is_ci=False):
    """Returns the exit code and the last line of a pytest run with the project's configuration."""
    path = directory / "test_sample.py"
    path.write_text(f"import time\nimport pytest\nfrom harness import require\n{source}\n")
    command = [
        sys.executable,
        "-m",
        "pytest",
        "-q",
        "-c",
        REPOSITORY / "pyproject.toml",
        "-p",
        "no:cacheprovider",
        path,
    ]
    environment = os.environ | {"CI": str(is_ci).lower()}
    result = subprocess.run([*command, "--timeout=2"], env=environment, capture_output=True, text=True)
    return result.returncode, result.stdout.splitlines()[-1]


@pytest.mark.parametrize("is_ci", [False, True])
@pytest.mark.parametrize(
    ("marker_arguments", "body", "expected_summary"),
    [
        ("1", "assert False", "1 xfailed"),
        ("1", "pass", "1 failed"),
        ("1", "require(False, 'no cluster')", "1 failed"),
        ("1", "time.sleep(60)", "1 failed"),
        ("1, is_intermittent=True", "pass", "1 xpassed"),
        ("1, is_intermittent=True", "require(False, 'no cluster')", "1 failed"),
    ],
    ids=["shows", "is_fixed", "set_up_fails", "times_out", "intermittent_passes", "intermittent_set_up_fails"],
)
def test_known_issue_may_only_fail_in_assertion(tmp_path, marker_arguments, body, expected_summary, is_ci):
    source = f"@pytest.mark.known_issue({marker_arguments})\nasync def test_promise(): {body}"
    exit_code, summary = run_test(tmp_path, source, is_ci)
    assert summary.startswith(expected_summary)
    assert (exit_code != 0) == (expected_summary == "1 failed")


@pytest.mark.parametrize(
    "source",
    [
        "def test_promise(): pytest.skip('no tool')",
        "@pytest.mark.skip\ndef test_promise(): pass",
        "@pytest.mark.known_issue(1)\ndef test_promise(): pytest.skip('no tool')",
        "pytest.importorskip('missing_module')",
    ],
    ids=["call", "marker", "known_issue", "module"],
)
def test_skip_fails_only_in_ci(tmp_path, source):
    assert run_test(tmp_path, source)[1].startswith("1 skipped")
    exit_code, summary = run_test(tmp_path, source, is_ci=True)
    assert exit_code != 0 and "skipped" not in summary
