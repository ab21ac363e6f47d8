"""The locations of the programs under test."""

import os
from pathlib import Path

REPOSITORY = Path(__file__).resolve().parents[2]
TARGET_DIRECTORY = REPOSITORY / os.environ.get("CARGO_TARGET_DIR", "target")
RELEASE_COMMITS = {"0.1.0": "bfec22c", "0.2.0": "11f5469", "0.3.0": "891d658"}


def get_executable(name: str, profile: str = "debug") -> Path:
    return TARGET_DIRECTORY / profile / name


def get_previous_executable(version: str) -> Path:
    """Returns the path to which `.ci/build-releases` writes the executable of `version`."""
    directory = Path(os.environ.get("LISTCAST_RELEASE_DIRECTORY", TARGET_DIRECTORY / "releases"))
    return directory.resolve() / f"listcast-{RELEASE_COMMITS[version]}"


RELEASE_EXECUTABLE = Path(os.environ.get("LISTCAST_BINARY", get_executable("listcast", "release"))).resolve()
