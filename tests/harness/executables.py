"""The locations of the programs under test."""

import os
from pathlib import Path

REPOSITORY = Path(__file__).resolve().parents[2]
TARGET_DIRECTORY = REPOSITORY / os.environ.get("CARGO_TARGET_DIR", "target")


def get_executable(name: str, profile: str = "debug") -> Path:
    return TARGET_DIRECTORY / profile / name


def get_previous_executable(version: str) -> Path:
    """Returns the path to which `.ci/build-releases` writes the executable of `version`."""
    directory = Path(os.environ.get("LISTCAST_RELEASE_DIRECTORY", TARGET_DIRECTORY / "releases"))
    lines = (REPOSITORY / "tests/releases.txt").read_text().splitlines()
    commits = dict(line.split() for line in lines if not line.startswith("#"))
    return directory.resolve() / f"listcast-{commits[version]}"


RELEASE_EXECUTABLE = Path(os.environ.get("LISTCAST_BINARY", get_executable("listcast", "release"))).resolve()
