"""docs/known-issues.md and the tests with the `known_issue` marker list the same issues."""

import re

from harness import REPOSITORY


def test_each_known_issue_has_test_and_each_marker_has_row():
    rows = re.findall(r"^\| (\d+) \|", (REPOSITORY / "docs/known-issues.md").read_text(), re.MULTILINE)
    sources = "".join(path.read_text() for path in (REPOSITORY / "tests").glob("*/test_*.py"))
    assert set(re.findall(r"^@pytest\.mark\.known_issue\((\d+)", sources, re.MULTILINE)) == set(rows)
