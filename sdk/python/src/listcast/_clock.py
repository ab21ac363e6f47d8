"""Bounds the node's clock, so that the node can refuse a change that has timed out at the client."""

import time

from ._connection import Connection

HELLO_ID = 1
# The two clocks' rates differ by at most this fraction. chrony may slew each by one twelfth, in opposite directions.
MAX_DRIFT = 0.2
# The largest distance of the bounds, as a fraction of a change's timeout. It is below 1 - `MAX_DRIFT`, so the deadline
# is ahead of the upper bound. The next sample is requested at half of it.
MAX_UNCERTAINTY = 2 / 3


class Timestamp:
    """A reading of the client's monotonic clock and of its wall clock."""

    def __init__(self, now: float) -> None:
        self.monotonic = now
        self._wall = time.time()

    def measure_max_age(self, now: float) -> float:
        """Includes a system suspend, which the monotonic clock omits. The wall clock can step: no lower bound."""
        return max(now - self.monotonic, time.time() - self._wall)


class NodeClock:
    """What one connection knows of its node's clock."""

    def __init__(self) -> None:
        # A time, and the lowest and the highest value that the clock can have had then.
        self._sample: tuple[Timestamp, float, float] | None = None
        self._request_time = Timestamp(0.0)
        self._is_requested = False

    def request_sample(self, now: float, connection: Connection) -> None:
        if not self._is_requested:
            self._is_requested, self._request_time = True, Timestamp(now)
            connection.write_frame(b'{"op":"hello","id":%d}' % HELLO_ID)

    def prepare_deadline(self, now: float, timeout: float, connection: Connection) -> bool:
        """Requests a sample if one is due. Returns False if a change with `timeout` has to wait for it."""
        if (bounds := self._get_bounds(now)) is None:
            return True
        uncertainty, max_uncertainty = bounds[1] - bounds[0], MAX_UNCERTAINTY * timeout
        if uncertainty > max_uncertainty / 2:
            self.request_sample(now, connection)
        return uncertainty <= max_uncertainty

    def encode_deadline(self, now: float, timeout: float) -> bytes:
        """Returns the field with a value that the node's clock has reached when `timeout` ends."""
        bounds = self._get_bounds(now + timeout)
        return b',"deadline_us":%d' % int(1e6 * bounds[0]) if bounds else b""

    def handle_answer(self, now: float, clock_us: int | None) -> None:
        self._is_requested = False
        if clock_us is None:
            return
        lower = clock_us / 1e6
        upper = lower + self._request_time.measure_max_age(now)
        # The previous bounds narrow those of a delayed answer, unless a clock has jumped.
        if (previous := self._get_bounds(now)) and previous[0] <= upper and lower <= previous[1]:
            lower, upper = max(lower, previous[0]), min(upper, previous[1])
        self._sample = Timestamp(now), lower, upper

    def _get_bounds(self, now: float) -> tuple[float, float] | None:
        if self._sample is None:
            return None
        timestamp, lower, upper = self._sample
        age, max_age = now - timestamp.monotonic, timestamp.measure_max_age(now)
        return lower + age * (1 - MAX_DRIFT), upper + max_age * (1 + MAX_DRIFT)
