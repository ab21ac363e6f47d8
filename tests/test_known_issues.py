"""The README, docs/known-issues.md and the tests with the `known_issue` marker list the same issues."""

import re

from harness import REPOSITORY


def list_issue_ids():
    return set(re.findall(r"^\| (\d+) \|", (REPOSITORY / "docs/known-issues.md").read_text(), re.MULTILINE))


def test_each_known_issue_has_test_and_each_marker_has_row():
    sources = "".join(path.read_text() for path in (REPOSITORY / "tests").glob("*/test_*.py"))
    assert set(re.findall(r"^@pytest\.mark\.known_issue\((\d+)", sources, re.MULTILINE)) == list_issue_ids()


def test_readme_names_each_known_issue():
    section = (REPOSITORY / "README.md").read_text().partition("## Known issues")[2].partition("\n## ")[0]
    lines = section.partition("\n- ")[2]
    assert {number for ids in re.findall(r"\(([\d, ]+)\)", lines) for number in ids.split(", ")} == list_issue_ids()
