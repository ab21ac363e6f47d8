"""A system suspend and NTP slewing move the clocks of a client away from that of its node."""

import os
import signal
import subprocess
import time
from collections.abc import Callable
from contextlib import ExitStack
from pathlib import Path

import pytest

from conftest import Environment
from harness import DRIVER_COMMANDS, get_error, get_result

SUSPEND_SECONDS, SEND_TIMEOUT_MS = 11, 10_000
# chrony slews a clock by up to one twelfth. These rates are those of two clocks that it slews in opposite directions.
SLOW_RATE, FAST_RATE = 11 / 13, 13 / 11


@pytest.fixture
def create_distorted_environment(create_environment, tmp_path: Path) -> Callable[[str, str], Environment]:
    library_path = tmp_path / "clock.so"
    subprocess.run(["cc", "-shared", "-fPIC", Path(__file__).with_name("clock.c"), "-o", library_path], check=True)
    return lambda language, variable: create_environment(
        ["env", f"LD_PRELOAD={library_path}", variable, *DRIVER_COMMANDS[language]]
    )


@pytest.mark.parametrize("language", DRIVER_COMMANDS)
def test_send_succeeds_after_a_suspend_beyond_its_timeout(create_distorted_environment, language, tmp_path):
    suspend_path = tmp_path / "suspend"
    environment = create_distorted_environment(language, f"SUSPEND_FILE={suspend_path}")
    client = environment.connect_member()
    os.kill(client.process_id, signal.SIGSTOP)
    os.waitpid(client.process_id, os.WUNTRACED)
    time.sleep(SUSPEND_SECONDS)
    suspend_path.write_bytes(bytes(SUSPEND_SECONDS))
    os.kill(client.process_id, signal.SIGCONT)
    assert get_result(client.start_send(environment.group, "", timeout_ms=SEND_TIMEOUT_MS)) == 1


@pytest.mark.parametrize("rate", [SLOW_RATE, FAST_RATE])
def test_sends_succeed_after_an_idle_period_with_a_slewed_clock(create_distorted_environment, rate: float) -> None:
    """All clients run at once. While they are idle, the clocks diverge by more than the timeout."""
    environments = [create_distorted_environment(language, f"CLOCK_RATE={rate}") for language in DRIVER_COMMANDS]
    clients = [environment.connect_member() for environment in environments]
    time.sleep(22)
    for environment, client in zip(environments, clients, strict=True):
        sends = [client.start_send(environment.group, "", timeout_ms=3000) for _ in range(100)]
        assert [get_result(send) for send in sends] == list(range(1, 101))


def test_send_does_not_start_after_its_timeout_on_a_fast_clock(create_distorted_environment) -> None:
    """All clients run at once. Their requests reach the node just after their timeout."""
    environments = [create_distorted_environment(language, f"CLOCK_RATE={FAST_RATE}") for language in DRIVER_COMMANDS]
    clients = [environment.connect_member() for environment in environments]
    time.sleep(5)
    with ExitStack() as exit_stack:
        sends = []
        for environment, client in zip(environments, clients, strict=True):
            exit_stack.enter_context(environment.proxy.request_lock)
            sends.append(client.start_send(environment.group, "old", timeout_ms=1000))
        assert [get_error(send)[1] for send in sends] == ["unavailable"] * len(sends)
        for environment in environments:
            environment.node.call_route("POST", f"/v1/groups/{environment.group}/messages", b"new")
    for environment, client in zip(environments, clients, strict=True):
        assert get_result(client.start_send(environment.group, "last")) == 2
