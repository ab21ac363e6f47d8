"""The application's end of a subscription."""

import asyncio
import time
from collections.abc import AsyncIterator
from typing import Self

from ._driver import Driver
from ._errors import RefusedError
from ._inbox import Inbox
from ._types import Event

# The longest time for which a backlog keeps the event loop from the socket and from other tasks.
YIELD_INTERVAL = 0.005
# After a handler of at least this duration, one iteration of the event loop is too little for a reconnect.
LONG_HANDLER_DURATION = 0.02


class Subscription:
    """The events of the peer's groups. It resumes after reconnects.

    An `async for` loop ends when the subscription or the client is closed. The subscription is closed when its
    `async with` block ends, when it is garbage-collected, or when the client subscribes again after leaving the loop.
    """

    def __init__(self, driver: Driver, inbox: Inbox) -> None:
        self._driver = driver
        self._inbox = inbox
        self._yield_deadline = 0.0
        # Whether the last call has returned an event. Calls that are cancelled wait for no further reconnect.
        self._has_returned_event = False

    async def receive(self) -> Event:
        """Returns the next event. A cancelled call consumes none.

        Raises `RefusedError`: with `taken_over` once another subscriber has replaced this one, with `unavailable` once
        the subscription is closed, and with the cause of a permanent failure, such as a cursor beyond the last message.
        """
        self._driver.check_running_loop("receive")
        inbox = self._inbox
        inbox.is_abandoned = False
        follows_handler, self._has_returned_event = self._has_returned_event, False
        now = time.monotonic()
        if (overrun := now - self._yield_deadline) > 0:
            await asyncio.sleep(0)
            if follows_handler and overrun >= LONG_HANDLER_DURATION and inbox.has_events:
                await self._driver.wait_for_reconnect(now, overrun)
            self._yield_deadline = time.monotonic() + YIELD_INTERVAL
        while True:
            if inbox.has_events:
                self._driver.flush_overdue_acks()
            event = inbox.take_event()
            if inbox.is_credit_due:
                self._driver.schedule_flush()
            if event is not None:
                # A membership event has been acknowledged.
                self._driver.start_ack_timer()
                self._has_returned_event = True
                return event
            if inbox.error is not None:
                raise inbox.error
            await inbox.wait_for_change()

    def close(self) -> None:
        """Unsubscribes. The next subscription resumes after the acks.

        A shared subscription keeps its groups until what it has returned is acknowledged, for at most 60 s.
        """
        if not self._driver.loop.is_closed():
            self._driver.run_in_order(self._driver.end_subscription, self._inbox)

    def __aiter__(self) -> AsyncIterator[Event]:
        return EventIterator(self, self._inbox)

    async def __anext__(self) -> Event:
        try:
            return await self.receive()
        except RefusedError:
            if self._inbox.is_closed:
                raise StopAsyncIteration from None
            raise

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *_exception_info: object) -> None:
        self.close()

    def __del__(self) -> None:
        self._inbox.is_abandoned = True
        # A finalizer may run in any thread, and in the middle of a write.
        if not self._driver.loop.is_closed():
            self._driver.loop.call_soon_threadsafe(self._driver.end_subscription, self._inbox)


class EventIterator(AsyncIterator[Event]):
    """The iterator of one `async for` loop. Python reports the end of a loop only by releasing its iterator."""

    def __init__(self, subscription: Subscription, inbox: Inbox) -> None:
        self._subscription = subscription
        self._inbox = inbox

    async def __anext__(self) -> Event:
        try:
            return await self._subscription.__anext__()
        except asyncio.CancelledError:
            # The traceback refers to this iterator, and so delays its release.
            self._inbox.is_abandoned = True
            raise

    def __del__(self) -> None:
        self._inbox.is_abandoned = True
