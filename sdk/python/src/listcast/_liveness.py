"""Detects a connection that was dropped silently, in time to repeat the waiting operations on the next one."""

import asyncio
from collections.abc import Callable, Iterator

IDLE_INTERVAL = 5.0
# The interval of the checks while an operation waits for the node.
WAITING_INTERVAL = 0.25
# Within these limits, a ping may take a third of the shortest timeout of the waiting operations.
MIN_PING_TIMEOUT, MAX_PING_TIMEOUT = 1.0, 15.0


class LivenessCheck:
    """Pings the node after an interval without input. Any input answers the ping."""

    def __init__(
        self,
        list_timeouts: Callable[[], Iterator[float]],
        detect_input: Callable[[], bool],
        send_ping: Callable[[], None],
        abort_connection: Callable[[str], None],
    ) -> None:
        self._list_timeouts = list_timeouts
        self._detect_input = detect_input
        self._send_ping = send_ping
        self._abort_connection = abort_connection
        # It adds intervals instead of reading a clock, so that a blocked event loop does not end the connection.
        self._ping_age: float | None = None
        self._start_timer()

    def expect_answer(self) -> None:
        if self._interval != WAITING_INTERVAL and self._is_waiting():
            self.stop_timer()
            self._start_timer()

    def stop_timer(self) -> None:
        self._timer.cancel()

    def _is_waiting(self) -> bool:
        return next(self._list_timeouts(), None) is not None

    def _start_timer(self) -> None:
        self._interval: float = WAITING_INTERVAL if self._is_waiting() else IDLE_INTERVAL
        self._timer: asyncio.TimerHandle = asyncio.get_running_loop().call_later(self._interval, self._handle_timer)

    def _handle_timer(self) -> None:
        if self._detect_input():
            self._ping_age = None
        elif self._ping_age is None:
            self._ping_age = 0
            self._send_ping()
        else:
            self._ping_age += self._interval
            timeout = min(self._list_timeouts(), default=3 * MAX_PING_TIMEOUT) / 3
            if self._ping_age >= min(max(timeout, MIN_PING_TIMEOUT), MAX_PING_TIMEOUT):
                self._abort_connection(f"the node has not answered a ping for {self._ping_age} s")
                return
        self._start_timer()
