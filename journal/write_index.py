#!/usr/bin/env python3
"""Writes journal/README.md and journal/bugs/README.md from the first heading of each entry."""

import re
from pathlib import Path

JOURNAL = Path(__file__).parent
INTRODUCTION = """# Journal

Each entry records one design decision or investigation: the problem, every option with its numbers, and what failed.
An entry describes the code of its day. The [manual](../docs/README.md) describes the present.

The [bugs](bugs/README.md) have an index of their own. `journal/write_index.py` generates both.
"""
BUG_INTRODUCTION = """# Bugs

Each entry records one bug: its cause, the fix, and the options that lost. The open ones are in the
[known issues](../../docs/known-issues.md), and the design decisions in the [journal](../README.md).
"""
# An entry belongs to the first section whose pattern matches its file name. The last pattern matches every name.
SECTIONS = {
    "Tests and independent checks": r"check|tests?\b|review|fuzz|seed|simulator|pitfalls|network-faults|child-proc",
    "Measurements at scale": r"fleet|slice|tenth|baseline|bench|measure|cost-of|long-running|feature-gaps|^release-",
    "Decisions: forwarding and transport": r"forward|rerout|relays|multicast|transport|lane|loss-red|unack|nonce",
    "Decisions: delivery and flow control": r"catch-up|reconciler|member|large-group|^flow|fan-out|admission|congest",
    "Decisions: shards and storage": r"replica|shard|segment|seal|backlog|-log|disk|sequence|stored|copy|many-|bounded",
    "Decisions: controllers and failures": r"controller|directo|fail|voter|successor|recovery|site|slow|isolat|lease",
    "Decisions: clients and features": r"api|client|session|mqtt|device|connections?|chat|message|transient|ack|lags",
    "Decisions: CPU time and memory": r"cpu|thread|wake|sparse|dense|cold|memory|idle|sync|event-loop",
    "Decisions: operations and others": r"",
}


def read_title(path: Path) -> str:
    """Returns the first line of `path` without its heading mark and bug number."""
    return re.sub(r"^#+ ((Bugs? )?\d[\d, and]*: )?", "", path.read_text().partition("\n")[0])


def write_journal_index() -> None:
    lines: dict[str, list[str]] = {section: [] for section in SECTIONS}
    for path in sorted(JOURNAL.rglob("*.md")):
        name = path.relative_to(JOURNAL).as_posix()
        if path.name != "README.md" and not path.name.startswith("bug-"):
            section = next(section for section, pattern in SECTIONS.items() if re.search(pattern, name))
            lines[section].append(f"- [{read_title(path)}]({name})\n")
    sections = sorted(SECTIONS, key=lambda section: not section.startswith("Decisions"))
    text = "".join(f"\n## {section}\n\n{''.join(lines[section])}" for section in sections)
    (JOURNAL / "README.md").write_text(INTRODUCTION + text)


def write_bug_index() -> None:
    bugs = sorted((int(path.name.split("-")[1]), path) for path in JOURNAL.rglob("bug-*.md"))
    rows = "".join(
        f"| {number} | [{read_title(path)}]({'' if path.parent.name == 'bugs' else '../'}{path.name}) |\n"
        for number, path in bugs
    )
    (JOURNAL / "bugs/README.md").write_text(f"{BUG_INTRODUCTION}\n| ID | Bug |\n|--:|---|\n{rows}")


if __name__ == "__main__":
    write_journal_index()
    write_bug_index()
