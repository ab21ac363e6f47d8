"""Owns the connection: reconnects, writes what is due, and dispatches the node's frames."""

import asyncio
import itertools
import random
from collections.abc import Callable, Iterator, Mapping

from msgspec import json

from ._acks import AckTable
from ._calls import CallKind, CallTable, Result
from ._connection import Connection, open_connection
from ._errors import RefusedError
from ._frames import ErrorFrame, ResultFrame, decode_frame, decode_scalar_result, encode_command
from ._inbox import Inbox
from ._options import Limits, Target

PROBE_ID = 1
# The delay between admission probes of a node that is not admitted yet.
PROBE_INTERVAL = 0.05
MIN_BACKOFF = 0.01
MAX_BACKOFF = 0.25


class Driver:
    def __init__(self, target: Target, limits: Limits, connection: Connection) -> None:
        self.peer_id = connection.peer_id
        self._target = target
        self._limits = limits
        self._loop = asyncio.get_running_loop()
        self._calls = CallTable(limits, self.schedule_flush)
        self._acks = AckTable()
        self._connection: Connection | None = connection
        self._inbox: Inbox | None = None
        # The first session that the node issued, as JSON. It outlives connections and restarts of the node.
        self._session: bytes | None = None
        # Each connection first waits for admission. Otherwise the node could refuse one call and accept the next.
        self._is_admitted = False
        self._ids = itertools.count(PROBE_ID + 1)
        self._is_flush_scheduled = False
        self._is_ack_scheduled = False
        self._is_probe_due = True
        self._is_unsubscribe_due = False
        self._is_closing = False
        self._is_finished = False
        self._task = self._loop.create_task(self._run_connections(connection))

    def start_call(
        self,
        kind: CallKind,
        command: dict[str, object],
        timeout: float | None,
        decode_result: Callable[[bytes], Result],
    ) -> asyncio.Future[Result]:
        try:
            self._check_open()
            timeout = self._limits.timeout if timeout is None else timeout
            future = self._calls.insert_call(next(self._ids), kind, encode_command(command), timeout, decode_result)
        except RefusedError as error:
            future = self._loop.create_future()
            future.set_exception(error)
        self.schedule_flush()
        return future

    def record_ack(self, group: str, sequence: int) -> None:
        self._acks.record_ack(group, sequence)
        if not self._is_ack_scheduled:
            self._is_ack_scheduled = True
            self._loop.call_later(self._limits.ack_delay, self._handle_ack_timer)

    async def start_subscription(self, cursors: Mapping[str, int], takeover: bool) -> Inbox:
        self._check_open()
        inbox = Inbox(next(self._ids), cursors, takeover, self._limits.subscription_window_bytes)
        if self._inbox is not None and self._inbox.error is None:
            if not takeover:
                raise RefusedError("subscriber_exists", "this client has a subscription")
            self._inbox.handle_error(RefusedError("taken_over", "another subscription of this client took over"))
        self._inbox = inbox
        self.schedule_flush()
        try:
            async with asyncio.timeout(self._limits.timeout):
                await inbox.wait_for_change()
            if not inbox.has_started and inbox.error is not None:
                raise inbox.error
        except BaseException as error:
            self.end_subscription(inbox)
            if isinstance(error, TimeoutError):
                message = f"the subscription timed out: {self._calls.describe_outage()}"
                raise RefusedError("unavailable", message) from None
            raise
        return inbox

    def end_subscription(self, inbox: Inbox) -> None:
        inbox.close()
        if self._inbox is inbox:
            self._inbox = None
            self._is_unsubscribe_due = True
            self.schedule_flush()

    async def close(self) -> None:
        self._is_closing = True
        if self._inbox is not None:
            self.end_subscription(self._inbox)
        self.schedule_flush()
        await asyncio.wait([self._task])
        if not self._task.cancelled():
            self._task.result()

    def schedule_flush(self) -> None:
        """Flushes in the next iteration of the event loop, so that the calls of this one share a write."""
        if not self._is_flush_scheduled:
            self._is_flush_scheduled = True
            self._loop.call_soon(self._flush)

    def _check_open(self) -> None:
        if self._is_closing or self._task.done():
            raise RefusedError("unavailable", "the client is closed")

    def _handle_ack_timer(self) -> None:
        self._is_ack_scheduled = False
        self.schedule_flush()

    def _handle_probe_timer(self, connection: Connection | None) -> None:
        self._is_probe_due |= connection is self._connection
        self.schedule_flush()

    def _flush(self) -> None:
        self._is_flush_scheduled = False
        if self._is_finished:
            return
        connection = self._connection
        self._is_finished = self._is_closing and self._calls.is_empty
        if connection is None:
            if self._is_finished:
                self._task.cancel()
        elif connection.is_writable or self._is_finished:
            self._write_commands(connection)
            connection.flush()
            if self._is_finished:
                connection.close()

    def _write_commands(self, connection: Connection) -> None:
        if self._is_probe_due:
            self._is_probe_due = False
            connection.write_frame(encode_command({"op": "session", "id": PROBE_ID}))
        if not self._is_admitted:
            self._calls.write_calls(connection, None)
            return
        if self._is_unsubscribe_due:
            self._is_unsubscribe_due = False
            # The acks go first: the next subscription resumes after them.
            self._acks.write_acks(connection)
            connection.write_frame(encode_command({"op": "unsubscribe"}))
        if self._inbox is not None:
            self._inbox.write_commands(connection)
        self._acks.write_acks(connection)
        self._calls.write_calls(connection, self._session)

    async def _run_connections(self, connection: Connection) -> None:
        while True:
            self._connection = connection
            self._is_probe_due = True
            self.schedule_flush()
            self._calls.outage_cause = await connection.run(self._handle_frame, self.schedule_flush)
            self._connection = None
            if self._is_finished:
                return
            self._is_admitted = self._is_unsubscribe_due = False
            self._calls.mark_all_unsent()
            self._acks.mark_all_unsent()
            if self._inbox is not None:
                self._inbox.handle_disconnect()
            connection = await self._reconnect()

    async def _reconnect(self) -> Connection:
        delays = generate_backoff_delays()
        while True:
            await asyncio.sleep(next(delays))
            try:
                connection = await open_connection(self._target, self._limits.connect_timeout)
            except RefusedError as error:
                self._calls.outage_cause = error.message
                continue
            if connection.peer_id == self.peer_id:
                return connection
            # The session and the cursors are meaningless for another peer.
            self._calls.outage_cause = f"the API address belongs to peer {connection.peer_id}, expected {self.peer_id}"
            connection.abort(self._calls.outage_cause)

    def _handle_frame(self, text: bytes) -> None:
        frame = decode_frame(text)
        if isinstance(frame, ResultFrame):
            self._handle_result(frame, text)
        elif isinstance(frame, ErrorFrame):
            self._handle_error(frame)
        elif frame is not None and self._inbox is not None:
            self._inbox.handle_event(frame)
        if self._is_closing:
            self.schedule_flush()

    def _handle_result(self, frame: ResultFrame, text: bytes) -> None:
        if frame.id == PROBE_ID:
            self._session = self._session or json.encode(decode_scalar_result(text).session)
            self._is_admitted = True
            self._calls.outage_cause = None
            self.schedule_flush()
        elif self._inbox is not None and frame.id == self._inbox.command_id:
            self._inbox.handle_started()
        elif frame.id is not None:
            self._calls.resolve_call(frame.id, text)

    def _handle_error(self, frame: ErrorFrame) -> None:
        if frame.id == PROBE_ID:
            self._calls.outage_cause = frame.message
            self._loop.call_later(PROBE_INTERVAL, self._handle_probe_timer, self._connection)
        elif self._inbox is not None and frame.id == self._inbox.command_id:
            if frame.code == "unavailable" and self._connection is not None:
                # The node is stopping. The subscription resumes on the next connection.
                self._connection.abort(frame.message)
            else:
                self._inbox.handle_error(RefusedError(frame.code, frame.message))
        elif frame.id is not None:
            self._calls.reject_call(frame.id, frame)


async def start_driver(target: Target, limits: Limits) -> Driver:
    """Retries for `connect_timeout`, unless the address or the token is wrong."""
    loop = asyncio.get_running_loop()
    deadline = loop.time() + limits.connect_timeout
    delays = generate_backoff_delays()
    while True:
        try:
            return Driver(target, limits, await open_connection(target, limits.connect_timeout))
        except RefusedError as error:
            if error.code != "unavailable" or loop.time() >= deadline:
                raise
        await asyncio.sleep(next(delays))


def generate_backoff_delays() -> Iterator[float]:
    delay = MIN_BACKOFF
    while True:
        yield delay * random.uniform(0.5, 1.0)
        delay = min(2 * delay, MAX_BACKOFF)
