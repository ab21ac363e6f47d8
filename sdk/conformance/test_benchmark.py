"""The feature benchmark gets the expected results through the Python and TypeScript clients."""

import os
import subprocess
import sys
from pathlib import Path

from harness import REPOSITORY, get_executable


def test_small_inputs_pass_every_check() -> None:
    command = [get_executable("listcast"), "bench", "features", "--divisor=1000", "--interfaces=python,typescript"]
    variables = os.environ | {"PATH": f"{Path(sys.executable).parent}:{os.environ['PATH']}"}
    table = subprocess.check_output([*command, "--sdk-directory", REPOSITORY / "sdk"], env=variables, text=True)
    assert table.startswith("| feature | Python | TypeScript |")
