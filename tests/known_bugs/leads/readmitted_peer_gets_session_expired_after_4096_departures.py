"""The retry of a request that no shard has seen must be executed, if its peer was removed less than two hours ago.

A shard forgets a caller after two hours of its own clock, which `faketime` cannot advance. So this runs a test of
crates/shard in simulated time. With --control, the peer stays in the directory.
"""

import os
import subprocess

from support import IS_CONTROL, require, run_script

TEST_NAME = (
    "calls::retry_of_a_peer_that_has_stayed_listed_outlasts_any_number_of_departures"
    if IS_CONTROL
    else "calls::retry_of_a_readmitted_peer_outlasts_any_number_of_departures"
)


def main() -> tuple[bool, str, str]:
    command = ["cargo", "test", "--offline", "-p", "listcast-shard", "--test", "host", "--", "--include-ignored"]
    result = subprocess.run(
        [*command, "--exact", TEST_NAME], cwd=os.environ["LISTCAST_SOURCE"], capture_output=True, text=True, check=False
    )
    is_expired = "left: Err(SessionExpired)" in result.stdout
    require(is_expired or "1 passed" in result.stdout, result.stdout + result.stderr)
    return is_expired, "the request is executed", "session_expired" if is_expired else "the request is executed"


run_script(main)
