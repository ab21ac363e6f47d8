"""Every relative link of the manual names an existing file and heading."""

import re

from harness import REPOSITORY

CODE_BLOCK = re.compile(r"^ *```.*?^ *```", re.DOTALL | re.MULTILINE)


def read_prose(path):
    return CODE_BLOCK.sub("", path.read_text())


def list_anchors(path):
    """Returns the anchors that GitHub generates for the headings of the Markdown file `path`."""
    names = [
        re.sub(r"[^\w -]", "", heading.lower()).replace(" ", "-")
        for heading in re.findall(r"^#+ (.*)", read_prose(path), re.MULTILINE)
    ]
    return {f"{name}-{count}" if (count := names[:index].count(name)) else name for index, name in enumerate(names)}


def list_links(page):
    """Returns the target path and the anchor, which may be empty, of each relative link in `page`."""
    links = re.findall(r"\]\((?!\w+:)([^)#\s]*)#?([^)\s]*)\)", read_prose(page))
    return [((page.parent / name).resolve() if name else page, anchor) for name, anchor in links]


def list_pages():
    names = ["README.md", "CHANGELOG.md", "journal/README.md", "journal/bugs/README.md"]
    return [REPOSITORY / name for name in names] + sorted((REPOSITORY / "docs").rglob("*.md"))


def test_links_name_existing_files_and_headings():
    broken_links = [
        f"{page.relative_to(REPOSITORY)}: {target}#{anchor}"
        for page in list_pages()
        for target, anchor in list_links(page)
        if not target.exists() or (anchor and anchor not in list_anchors(target))
    ]
    assert not broken_links, "\n".join(broken_links)
