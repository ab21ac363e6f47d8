"""The unresolved calls of a client: their order, retries, deadlines and outcomes."""

import asyncio
import math
from collections import OrderedDict
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from typing import Any, Literal

from ._clock import NodeClock
from ._connection import Connection
from ._errors import OperationError, RefusedError, UnknownOutcomeError
from ._frames import ErrorFrame, encode_command
from ._options import Limits

# The delay before an admission probe or an ack that the node has refused is repeated.
RETRY_DELAY = 0.05
# Probes then wait for this fraction of the time so far. Each wakes a node whose host may be starting hundreds.
PROBE_DELAY_DIVISOR = 8
MAX_PROBE_DELAY = 1.0
MIN_TIMEOUT = 0.001
MAX_TIMEOUT = 3600.0
# The node's timeout ends this much before the client's, because the node knows more about the outcome.
MAX_TIMEOUT_MARGIN = 0.1
MAX_REQUEST_BYTES = 16 << 20
# A node refuses the operations of one group beyond 32 MiB, so a longer burst waits here. The limit only applies to the
# latest run of calls to one group, because any other group may be on a shard that answers.
MAX_WRITTEN_BYTES = 12 << 20
MIN_CALL_BYTES = 1024
# A burst ends this long after it has reached that limit. Unresolved calls that then grow by half are an overload, and
# are written for the node to refuse.
BURST_DURATION = 0.15
# These refusals describe one attempt only. The others come from the shard, which checks for earlier attempts first.
ATTEMPT_ERROR_CODES = frozenset(["unavailable", "overloaded", "session_expired"])
SESSION_FORMAT = b',"session":{"id":%b,"counter":%d,"floor":%d,"retry":%b}'

# `write` needs a session to be repeated, `idempotent` has an effect that may be repeated, `read` has no effect, and
# `local` is a read that a node answers before it is admitted.
CallKind = Literal["write", "idempotent", "read", "local"]


@dataclass(slots=True)
class Call:
    kind: CallKind
    # The JSON object without its opening brace, which all attempts share.
    fields: bytes
    decode_result: Callable[[bytes], Any]
    future: asyncio.Future[Any]
    deadline: float
    timer: asyncio.TimerHandle
    timeout: float
    # The time for which a request for receipts may wait in addition to `timeout`.
    wait: float | None
    attempt_count: int = 0
    handle_unknown_outcome: Callable[[], None] | None = None

    @property
    def has_effect(self) -> bool:
        return self.kind in ("write", "idempotent")


class CallTable:
    """The calls by ID. IDs grow in call order, and are also the session's counters."""

    def __init__(self, limits: Limits, schedule_flush: Callable[[], None]) -> None:
        # Why calls are not answered, for the message of a timeout.
        self.outage_cause: str | None = None
        self.clock = NodeClock()
        self._limits = limits
        self._schedule_flush = schedule_flush
        self._loop = asyncio.get_running_loop()
        self._calls: OrderedDict[int, Call] = OrderedDict()
        # The calls that have not been written to the current connection.
        self._unsent_calls: OrderedDict[int, Call] = OrderedDict()
        self._byte_count = 0
        # The group of the latest call, the first ID of the run of calls to it, and the written size of that run.
        self._run_group: object = None
        self._run_first_id = 0
        self._written_byte_count = 0
        # While calls wait for `MAX_WRITTEN_BYTES`: the end of their burst, and the unresolved calls at that time.
        self._burst_end_time: float | None = None
        self._burst_call_count = 0

    @property
    def is_empty(self) -> bool:
        return not self._calls

    @property
    def has_unsent_calls(self) -> bool:
        return bool(self._unsent_calls)

    def list_timeouts(self) -> Iterator[float]:
        return (call.timeout for call in self._calls.values())

    def insert_call(
        self,
        call_id: int,
        future: asyncio.Future[Any],
        kind: CallKind,
        command: dict[str, object],
        timeout: float,
        deadline: float,
        decode_result: Callable[[bytes], Any],
        wait: float | None,
    ) -> Call:
        fields = encode_command(command)[1:]
        self._check_limits(len(fields), timeout)
        if (group := command.get("group")) != self._run_group:
            self._run_group, self._run_first_id, self._written_byte_count = group, call_id, 0
        timer = self._loop.call_at(deadline, self._expire_call, call_id)
        call = Call(kind, fields, decode_result, future, deadline, timer, timeout, wait)
        self._calls[call_id] = self._unsent_calls[call_id] = call
        self._byte_count += len(fields)
        return call

    def mark_all_unsent(self) -> None:
        self.clock = NodeClock()
        self._unsent_calls = self._calls.copy()
        self._written_byte_count = 0

    def _hold_burst(self, now: float) -> bool:
        """Returns whether the unsent calls must wait for `MAX_WRITTEN_BYTES`."""
        if self._written_byte_count < MAX_WRITTEN_BYTES:
            return False
        if self._burst_end_time is None:
            self._burst_end_time = now + BURST_DURATION
        if now < self._burst_end_time:
            self._burst_call_count = len(self._calls)
        return 2 * len(self._calls) <= 3 * self._burst_call_count

    def write_calls(self, connection: Connection, session: bytes | None) -> None:
        """Writes unsent calls in call order. Without `session`, stops at the first one that needs an admitted node."""
        now = self._loop.time()
        floor = next(iter(self._calls), 0)
        if not self._unsent_calls:
            self._burst_end_time = None
        while self._unsent_calls and connection.is_writable and not self._hold_burst(now):
            call_id, call = next(iter(self._unsent_calls.items()))
            if session is None and call.kind != "local":
                return
            remaining = call.deadline - now
            needs_deadline = call.kind == "write" and remaining > 0
            if needs_deadline and not self.clock.prepare_deadline(now, subtract_margin(remaining), connection):
                return
            del self._unsent_calls[call_id]
            if call_id >= self._run_first_id:
                self._written_byte_count += MIN_CALL_BYTES + len(call.fields)
            if remaining <= 0:
                continue
            tag = b""
            if call.wait is not None:
                # The time of earlier attempts counts against the wait first.
                wait = min(call.wait, max(0, remaining - call.timeout))
                remaining -= wait
                tag = b',"wait_ms":%d' % math.ceil(1000 * wait)
            timeout = subtract_margin(remaining)
            timeout_ms = math.ceil(1000 * timeout)
            is_retry = b"true" if call.attempt_count else b"false"
            if call.kind == "write":
                tag = SESSION_FORMAT % (session, call_id, floor, is_retry) + self.clock.encode_deadline(now, timeout)
            call.attempt_count += 1
            connection.write_frame(b'{"id":%d,"timeout_ms":%d%b,%b' % (call_id, timeout_ms, tag, call.fields))

    def resolve_call(self, call_id: int, text: bytes) -> None:
        if (call := self._calls.get(call_id)) is None:
            return
        result = call.decode_result(text)
        self._remove_call(call_id)
        # The application may have cancelled the future.
        if not call.future.done():
            call.future.set_result(result)

    def reject_call(self, call_id: int, frame: ErrorFrame) -> None:
        if (call := self._calls.get(call_id)) is None:
            return
        if call.kind == "idempotent" and frame.code == "unavailable":
            # The node may be stopping, or checking the ack after a restore.
            self._loop.call_later(RETRY_DELAY, self._retry_call, call_id, call.attempt_count)
            return
        has_earlier_effect = call.attempt_count > 1 and call.has_effect and frame.code in ATTEMPT_ERROR_CODES
        error_type = RefusedError if frame.outcome == "refused" and not has_earlier_effect else UnknownOutcomeError
        self._fail_call(call_id, error_type(frame.code, frame.message, frame.last_sequence))

    def fail_all_calls(self, error: RefusedError) -> None:
        for call_id in list(self._calls):
            self._abandon_call(call_id, error.code, error.message)

    def describe_outage(self) -> str:
        return self.outage_cause or "the node did not answer"

    def _check_limits(self, byte_count: int, timeout: float) -> None:
        if not MIN_TIMEOUT <= timeout <= MAX_TIMEOUT:
            raise RefusedError("invalid_request", f"timeout must be {MIN_TIMEOUT} to {MAX_TIMEOUT} s, got {timeout}")
        if byte_count > MAX_REQUEST_BYTES:
            message = f"the request has {byte_count} bytes, and the limit is {MAX_REQUEST_BYTES}"
            raise RefusedError("payload_too_large", message)
        limits = self._limits
        if (
            len(self._calls) >= limits.max_pending_operations
            or self._byte_count + byte_count > limits.max_pending_bytes
        ):
            message = f"the client has {len(self._calls)} unresolved operations of {self._byte_count} bytes"
            raise RefusedError("overloaded", message)

    def _retry_call(self, call_id: int, attempt_count: int) -> None:
        """Writes the call again, unless a reconnect has repeated it since `attempt_count`."""
        call = self._calls.get(call_id)
        if call is not None and call.attempt_count == attempt_count:
            self._release_written_bytes(call_id, call)
            self._unsent_calls[call_id] = call
            self._schedule_flush()

    def _release_written_bytes(self, call_id: int, call: Call) -> None:
        if call_id not in self._unsent_calls and call_id >= self._run_first_id:
            self._written_byte_count -= MIN_CALL_BYTES + len(call.fields)

    def _expire_call(self, call_id: int) -> None:
        self._abandon_call(call_id, "unavailable", f"the operation timed out: {self.describe_outage()}")
        self._schedule_flush()

    def _abandon_call(self, call_id: int, code: str, message: str) -> None:
        call = self._calls[call_id]
        error_type = UnknownOutcomeError if call.attempt_count > 0 and call.has_effect else RefusedError
        self._fail_call(call_id, error_type(code, message))

    def _fail_call(self, call_id: int, error: OperationError) -> None:
        call = self._remove_call(call_id)
        if call.handle_unknown_outcome and isinstance(error, UnknownOutcomeError):
            call.handle_unknown_outcome()
        if not call.future.done():
            call.future.set_exception(error)

    def _remove_call(self, call_id: int) -> Call:
        call = self._calls.pop(call_id)
        call.timer.cancel()
        self._release_written_bytes(call_id, call)
        self._unsent_calls.pop(call_id, None)
        self._byte_count -= len(call.fields)
        return call


def subtract_margin(remaining: float) -> float:
    return remaining - min(MAX_TIMEOUT_MARGIN, remaining / 10)
