"""Owns the connection: reconnects, writes what is due, and dispatches the node's frames."""

import asyncio
import itertools
import time
from collections import deque
from collections.abc import Callable, Iterator, Mapping
from contextlib import suppress
from functools import partial
from typing import Any

from msgspec import json

from ._acks import LOGGER, AckTable
from ._calls import MAX_PROBE_DELAY, PROBE_DELAY_DIVISOR, RETRY_DELAY, Call, CallKind, CallTable
from ._clock import HELLO_ID
from ._connection import Connection
from ._errors import OperationError, RefusedError, UnknownOutcomeError
from ._frames import (
    ErrorFrame,
    Release,
    ResultFrame,
    decode_frame,
    decode_scalar_result,
    encode_command,
)
from ._future import OperationFuture, Result, ThreadSafeFuture, find_running_loop
from ._handshake import open_next_connection
from ._inbox import Inbox
from ._options import Limits, Target
from ._types import ConnectionState, StateListener

# The iterations of the event loop within which the end of a socket reaches the driver.
DISCONNECT_ITERATION_COUNT = 16
# Those iterations also run other tasks, so they end after this fraction of the handler's duration.
DISCONNECT_TIME_FRACTION = 0.1
# The longest time for which a buffered event waits for a connection attempt.
MAX_RECONNECT_WAIT = 1.0
LOOP_ADVICE = "keep the loop of `connect` running in a thread, or connect in each loop"


class Driver:
    def __init__(self, target: Target, limits: Limits, connection: Connection, listener: StateListener | None) -> None:
        self.peer_id = connection.peer_id
        self.cluster_id: str | None = None
        self.state: ConnectionState = "connecting"
        self.loop = asyncio.get_running_loop()
        # What other threads have called. It precedes anything that the event loop's thread calls later.
        self._deferred_actions: deque[Callable[[], object]] = deque()
        self._target = target
        self.limits = limits
        self._listener = listener
        self._state_reported = asyncio.Event()
        self._ids = itertools.count(HELLO_ID + 1)
        self._calls = CallTable(limits, self.schedule_flush)
        self._acks = AckTable(self._ids)
        # That of the last session that the node issued.
        self._incarnation: str | None = None
        self._connection: Connection | None = connection
        # The last subscription.
        self._inbox: Inbox | None = None
        # The first session that the node issued, as JSON. It outlives connections and restarts of the node.
        self._session: bytes | None = None
        self._is_flush_scheduled = False
        self._flush_time = self.loop.time()
        self._is_ack_scheduled = False
        self._is_probe_due = True
        self._first_refusal_time: float | None = None
        self._is_unsubscribe_due = False
        # Why new operations are refused: the client is closing, or has failed permanently.
        self._refusal: RefusedError | None = None
        self._close_timer: asyncio.TimerHandle | None = None
        self._close_error: OperationError | None = None
        self.has_reported_close_error = False
        self._is_finished = False
        self._task = self.loop.create_task(self._run_until_finished())

    def start_call(
        self,
        kind: CallKind,
        command: dict[str, object],
        timeout: float | None,
        decode_result: Callable[[bytes], Result],
        wait: float | None = None,
    ) -> OperationFuture[Result]:
        return self._start_operation(self._insert_call, timeout, wait or 0, kind, command, decode_result, wait)

    def start_durable_ack(self, group: str, sequence: int, timeout: float | None) -> OperationFuture[None]:
        return self._start_operation(self._insert_durable_ack, timeout, 0, group, sequence)

    def run_in_order(self, action: Callable[..., object], *arguments: object) -> None:
        """Runs `action` in the client's event loop, after all that any thread has passed before."""
        if find_running_loop() is self.loop:
            self._run_deferred_actions()
            action(*arguments)
        elif self.loop.is_closed():
            raise RefusedError("unavailable", f"the client's event loop is closed; {LOOP_ADVICE}")
        else:
            self._deferred_actions.append(partial(action, *arguments))
            self.loop.call_soon_threadsafe(self._run_deferred_actions)

    def check_running_loop(self, method_name: str) -> None:
        if asyncio.get_running_loop() is not self.loop:
            raise RefusedError("invalid_request", f"{method_name} must be awaited in the event loop of `connect`")

    def ack_event(self, group: str | None, event_id: int) -> None:
        if self._is_finished:
            self._check_open()
        self.run_in_order(self._apply_event_ack, group, event_id)

    def record_processed(self, group: str, first_sequence: int, last_sequence: int) -> None:
        """Marks a range of sequences as processed. A cumulative ack has `first_sequence` 0."""
        if self._is_finished:
            self._check_open()
        self.run_in_order(self._apply_ack, group, first_sequence, last_sequence)

    def start_ack_timer(self) -> None:
        if not self._is_ack_scheduled:
            self._is_ack_scheduled = True
            self.loop.call_later(self.limits.ack_delay, self._handle_ack_timer)

    def flush_overdue_acks(self) -> None:
        """Flushes if nothing has for `ack_delay`, because the next handler may block the event loop and its timers."""
        if self.loop.time() - self._flush_time >= self.limits.ack_delay:
            self._flush()

    async def wait_for_reconnect(self, handler_end_time: float, handler_duration: float) -> None:
        """Detects a lost connection, and waits at most `handler_duration` for the result of the next attempt."""
        for _ in range(DISCONNECT_ITERATION_COUNT):
            if time.monotonic() - handler_end_time >= handler_duration * DISCONNECT_TIME_FRACTION:
                break
            await asyncio.sleep(0)
        if self.state == "connecting":
            self._state_reported.clear()
            with suppress(TimeoutError):
                async with asyncio.timeout(min(handler_duration, MAX_RECONNECT_WAIT)):
                    await self._state_reported.wait()
        self._flush()

    async def start_subscription(self, cursors: Mapping[str, int], options: dict[str, object]) -> Inbox:
        self.check_running_loop("subscribe")
        self._run_deferred_actions()
        self._check_open()
        if (previous := self._inbox) is not None and previous.error is None:
            if not previous.is_abandoned and not options.get("takeover"):
                raise RefusedError("subscriber_exists", "this client has a subscription")
            takeover_error = RefusedError("taken_over", "another subscription of this client took over")
            self.end_subscription(previous, None if previous.is_abandoned else takeover_error)
        self._acks.forget_cursors(is_shared=False)
        for group, cursor in cursors.items():
            self._acks.groups[group].cursor = cursor
        prefix = str(options.get("prefix", ""))
        for group, progress in self._acks.groups.items():
            if group.startswith(prefix):
                progress.apply_rewind()
        self._inbox = inbox = Inbox(next(self._ids), options, self.limits, self._acks)
        self.schedule_flush()
        try:
            async with asyncio.timeout(self.limits.timeout):
                await inbox.wait_for_change()
            if not inbox.has_started and inbox.error is not None:
                raise inbox.error
        except BaseException as error:
            self.end_subscription(inbox)
            if isinstance(error, TimeoutError):
                message = f"the subscription timed out: {self._calls.describe_outage()}"
            elif isinstance(error, RefusedError) and error.code == "unavailable":
                message = error.message
            else:
                raise
            error_type = UnknownOutcomeError if inbox.has_requested_takeover else RefusedError
            raise error_type("unavailable", message) from None
        return inbox

    def end_subscription(self, inbox: Inbox, error: RefusedError | None = None) -> None:
        if inbox.error is None:
            inbox.is_closed = error is None
            inbox.handle_error(error or RefusedError("unavailable", "the subscription is closed"))
            self._acks.forget_cursors(inbox.is_shared)
            self._is_unsubscribe_due = self._acks.is_flush_due = True
            self.schedule_flush()

    async def close(self, *, awaits_handlers: bool) -> None:
        if not self._task.done():
            self.check_running_loop("close")
            self._begin_close(awaits_handlers=awaits_handlers)
            await asyncio.wait([self._task])
        if not self._task.cancelled():
            self._task.result()
        if self._close_error is not None:
            self.has_reported_close_error = True
            raise self._close_error

    def schedule_flush(self) -> None:
        """Flushes in the next iteration of the event loop, so that the calls of this one share a write."""
        if not self._is_flush_scheduled:
            self._is_flush_scheduled = True
            self.loop.call_soon(self._flush)

    def _start_operation(
        self, insert: Callable[..., object], timeout: float | None, wait: float, *arguments: object
    ) -> OperationFuture[Any]:
        timeout, running_loop = self._resolve_timeout(timeout), find_running_loop()
        # The time that an operation waits for the client's event loop counts, so it cannot start after its timeout.
        deadline = self.loop.time() + timeout + wait
        future: OperationFuture[Any]
        if running_loop is self.loop:
            future = OperationFuture(loop=self.loop)
        else:
            future = ThreadSafeFuture(self.loop, time.monotonic() + timeout + wait)
        try:
            if running_loop is not None and not self.loop.is_running():
                raise RefusedError("unavailable", f"the client's event loop is not running; {LOOP_ADVICE}")
            self.run_in_order(insert, future, timeout, deadline, *arguments)
        except RefusedError as error:
            future.set_exception(error)
        return future

    def _insert_call(
        self,
        future: OperationFuture[Result],
        timeout: float,
        deadline: float,
        kind: CallKind,
        command: dict[str, object],
        decode_result: Callable[[bytes], Result],
        wait: float | None = None,
    ) -> Call | None:
        self.schedule_flush()
        try:
            self._check_open()
            return self._calls.insert_call(
                next(self._ids), future, kind, command, timeout, deadline, decode_result, wait
            )
        except RefusedError as error:
            if not future.done():
                future.set_exception(error)
            return None

    def _insert_durable_ack(
        self, future: OperationFuture[None], timeout: float, deadline: float, group: str, sequence: int
    ) -> None:
        command = {"op": "ack", "group": group, "sequence": sequence}
        call = self._insert_call(
            future, timeout, deadline, "idempotent", command, lambda _: self._confirm_ack(group, sequence)
        )
        if call is not None:
            # The ack table writes it now or after an unknown outcome, even if this call is never written.
            call.attempt_count += 1
            if not self._acks.mark_processed(group, 0, sequence):
                call.handle_unknown_outcome = partial(self._apply_ack, group, 0, sequence)

    def _resolve_timeout(self, timeout: float | None) -> float:
        if timeout is not None and not isinstance(timeout, (int, float)):
            raise TypeError(f"timeout must be a number of seconds, got {type(timeout).__name__}")
        return self.limits.timeout if timeout is None else timeout

    def _run_deferred_actions(self) -> None:
        # The count is fixed, so that other threads cannot keep the event loop here.
        for _ in range(len(self._deferred_actions)):
            self._deferred_actions.popleft()()

    def _apply_ack(self, group: str, first_sequence: int, last_sequence: int) -> None:
        if self._is_finished:
            LOGGER.error("an ack of group %r after the client's end is not saved", group)
        elif self._acks.mark_processed(group, first_sequence, last_sequence):
            self._schedule_ack(group)
        elif first_sequence == 0 < last_sequence:
            self._acks.request_ack(group, {last_sequence})
            self.schedule_flush()

    def _apply_event_ack(self, group: str | None, event_id: int) -> None:
        self._acks.ack_event(group, event_id)
        self._schedule_ack(group)

    def _schedule_ack(self, group: str | None) -> None:
        # Another worker waits for the last ack of a released group.
        if self._refusal is not None or (group is not None and self._acks.groups[group].is_released):
            self.schedule_flush()
        else:
            self.start_ack_timer()

    def _confirm_ack(self, group: str, sequence: int) -> None:
        self._acks.confirm_ack(group, sequence)
        self.start_ack_timer()

    def _check_open(self) -> None:
        if self._refusal is not None:
            raise RefusedError(self._refusal.code, self._refusal.message)

    def _begin_close(self, *, awaits_handlers: bool) -> None:
        self._run_deferred_actions()
        self._refusal = self._refusal or RefusedError("unavailable", "the client is closed")
        if self._inbox is not None:
            self.end_subscription(self._inbox)
        if not awaits_handlers:
            self._acks.abandon_handlers()
        self.schedule_flush()

    def _finish_close(self) -> None:
        if self._is_finished:
            return
        self._is_finished = True
        self._close_error = self._acks.error
        if not self._acks.is_saved:
            message = f"the last acks may not be saved: {self._calls.describe_outage()}"
            self._close_error = UnknownOutcomeError("unavailable", message)
        if self._close_timer is not None:
            self._close_timer.cancel()
        if self.state != "failed":
            self._set_state("closed", None)
        if self._connection is not None:
            self._connection.close()
        elif self._task is not asyncio.current_task():
            self._task.cancel()

    def _fail_permanently(self, error: RefusedError) -> None:
        self._refusal = error
        self._set_state("failed", error.message)
        self._calls.fail_all_calls(error)
        if self._inbox is not None:
            self._inbox.handle_error(error)
        self._finish_close()

    def _set_state(self, state: ConnectionState, cause: str | None) -> None:
        self._calls.outage_cause = cause
        if state != self.state and self._listener is not None:
            self.loop.call_soon(self._listener, state, cause)
        self.state = state
        self._state_reported.set()

    def _handle_ack_timer(self) -> None:
        self._is_ack_scheduled = False
        self.schedule_flush()

    def _handle_probe_timer(self, connection: Connection | None) -> None:
        self._is_probe_due |= connection is self._connection
        self.schedule_flush()

    def _list_timeouts(self) -> Iterator[float]:
        """Yields those of the operations that wait for the node, including a `subscribe` or a `close`."""
        inbox = self._inbox
        if self._refusal is not None or (inbox is not None and not inbox.has_started and inbox.error is None):
            yield self.limits.timeout
        yield from self._calls.list_timeouts()

    def _flush(self) -> None:
        self._is_flush_scheduled = False
        self._flush_time = self.loop.time()
        if self._is_finished:
            return
        awaits_only_acks = self._refusal is not None and self._calls.is_empty
        if awaits_only_acks:
            self._acks.is_flush_due = True
            self._close_timer = self._close_timer or self.loop.call_later(self.limits.timeout, self._finish_close)
        if self._connection is not None:
            self._connection.expect_answer()
        if self._connection is not None and self._connection.is_writable:
            self._write_commands(self._connection)
            self._connection.flush()
        if awaits_only_acks and self._acks.is_saved and not any(self._acks.iter_held_groups()):
            self._finish_close()

    def _write_commands(self, connection: Connection) -> None:
        if self._is_probe_due:
            self._is_probe_due = False
            self._calls.clock.request_sample(self.loop.time(), connection)
        # Each connection first waits for admission. Otherwise the node could refuse one call and accept the next.
        if self.state != "connected":
            self._calls.write_calls(connection, None)
            return
        # The acks go first: the next subscription resumes after them.
        self._acks.write_commands(connection)
        if self._is_unsubscribe_due:
            self._is_unsubscribe_due = False
            connection.write_frame(encode_command({"op": "unsubscribe"}))
        if self._inbox is not None:
            self._inbox.write_commands(connection)
        self._calls.write_calls(connection, self._session)

    async def _run_until_finished(self) -> None:
        try:
            await self._run_connections()
        except asyncio.CancelledError:
            if not self._is_finished:
                # `asyncio.run` cancels this task and awaits it if the application has not closed the client.
                self._task.uncancel()
                self._task.add_done_callback(self._log_close_error)
                self._begin_close(awaits_handlers=False)
                await self._run_connections()
            raise

    def _log_close_error(self, _task: object) -> None:
        if self._close_error is not None:
            LOGGER.error("%s", self._close_error)

    async def _run_connections(self) -> None:
        while not self._is_finished:
            try:
                self._connection = self._connection or await open_next_connection(
                    self._target, self.limits, self.peer_id, lambda cause: self._set_state("connecting", cause)
                )
            except RefusedError as error:
                self._fail_permanently(error)
                return
            self._is_probe_due = True
            self._first_refusal_time = None
            self.schedule_flush()
            try:
                await self._connection.run(self._handle_frame, self.schedule_flush, self._list_timeouts)
            finally:
                self._handle_disconnect(self._connection.cause)

    def _handle_disconnect(self, cause: str | None) -> None:
        self._connection = None
        if self._is_finished:
            return
        self._set_state("connecting", cause)
        self._is_unsubscribe_due = False
        self._calls.mark_all_unsent()
        self._acks.handle_disconnect()
        if self._inbox is not None:
            self._inbox.handle_disconnect()

    def _handle_frame(self, text: bytes) -> None:
        frame = decode_frame(text)
        if self._is_finished or frame is None:
            return
        if not isinstance(frame, (ResultFrame, ErrorFrame)):
            if self._inbox is None:
                return
            if isinstance(frame, Release):
                self._inbox.handle_release(frame.group)
                self.schedule_flush()
            else:
                self._inbox.handle_event(frame)
            return
        error = frame if isinstance(frame, ErrorFrame) else None
        if frame.id is None:
            if error is not None and error.group:
                self._acks.handle_refusal(error)
        elif frame.id == HELLO_ID:
            self._handle_hello_answer(text, error)
        elif self._inbox is not None and frame.id == self._inbox.command_id:
            self._handle_subscribe_answer(self._inbox, text, error)
        elif self._acks.has_command(frame.id):
            self.loop.call_later(0 if self._acks.handle_answer(frame.id, error) else RETRY_DELAY, self.schedule_flush)
            return
        elif error is None:
            self._calls.resolve_call(frame.id, text)
        else:
            self._calls.reject_call(frame.id, error)
        if self._refusal is not None or self._calls.has_unsent_calls:
            self.schedule_flush()

    def _handle_hello_answer(self, text: bytes, error: ErrorFrame | None) -> None:
        result = decode_scalar_result(text)
        self._calls.clock.handle_answer(self.loop.time(), result.clock_us)
        if error is not None:
            if self.state == "connected" and self._connection is not None:
                # The node is stopping.
                self._connection.abort(error.message)
            self._set_state("connecting", error.message)
            self._first_refusal_time = self._first_refusal_time or self.loop.time()
            delay = min((self.loop.time() - self._first_refusal_time) / PROBE_DELAY_DIVISOR, MAX_PROBE_DELAY)
            self.loop.call_later(max(delay, RETRY_DELAY), self._handle_probe_timer, self._connection)
            return
        self.cluster_id = self.cluster_id or result.cluster_id
        if result.cluster_id != self.cluster_id:
            message = f"the node is now in cluster {result.cluster_id}; the cursors belong to cluster {self.cluster_id}"
            self._fail_permanently(RefusedError("invalid_request", message))
            return
        self._session = self._session or json.encode(result.session)
        if (incarnation := str(result.session).partition("-")[0]) != self._incarnation:
            self._incarnation = incarnation
            self._acks.absences.handle_restart(self._inbox.count_absences() if self._inbox else 0)
        self._set_state("connected", None)
        self.schedule_flush()

    def _handle_subscribe_answer(self, inbox: Inbox, text: bytes, error: ErrorFrame | None) -> None:
        if error is None:
            inbox.handle_start(decode_scalar_result(text).start_id)
        elif error.code == "unavailable" and self._connection is not None:
            # The node is stopping. The subscription resumes on the next connection.
            self._connection.abort(error.message)
        else:
            inbox.handle_error(RefusedError(error.code, error.message))
