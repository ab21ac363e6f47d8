"""A system suspend advances the node's clock, but not the monotonic clock of a client."""

import os
import signal
import subprocess
import time
from pathlib import Path

import pytest

from driver import DRIVER_COMMANDS, get_result

SUSPEND_SECONDS, SEND_TIMEOUT_MS = 11, 10_000


@pytest.mark.parametrize("language", DRIVER_COMMANDS)
def test_send_succeeds_after_a_suspend_beyond_its_timeout(create_environment, language, tmp_path):
    library_path, suspend_path = tmp_path / "suspend.so", tmp_path / "suspend"
    subprocess.run(["cc", "-shared", "-fPIC", Path(__file__).with_name("suspend.c"), "-o", library_path], check=True)
    variables = [f"LD_PRELOAD={library_path}", f"SUSPEND_FILE={suspend_path}"]
    environment = create_environment(["env", *variables, *DRIVER_COMMANDS[language]])
    client = environment.connect_member()
    os.kill(client.process_id, signal.SIGSTOP)
    os.waitpid(client.process_id, os.WUNTRACED)
    time.sleep(SUSPEND_SECONDS)
    suspend_path.write_bytes(bytes(SUSPEND_SECONDS))
    os.kill(client.process_id, signal.SIGCONT)
    assert get_result(client.start_send(environment.group, "", timeout_ms=SEND_TIMEOUT_MS)) == 1
