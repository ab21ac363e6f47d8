"""The application's end of a subscription."""

from typing import Self

from ._driver import Driver
from ._errors import RefusedError
from ._inbox import Inbox
from ._types import Event


class Subscription:
    """The events of all of the peer's groups. It resumes after reconnects.

    An `async for` loop ends when the subscription or the client is closed. Leaving an `async with` block closes it.
    """

    def __init__(self, driver: Driver, inbox: Inbox) -> None:
        self._driver = driver
        self._inbox = inbox

    async def receive(self) -> Event:
        """Returns the next event. A cancelled call consumes none.

        Raises `RefusedError` with `taken_over` once another subscriber has replaced this one, and with `unavailable`
        once the subscription is closed.
        """
        inbox = self._inbox
        while True:
            event = inbox.take_event()
            if inbox.is_credit_due:
                self._driver.schedule_flush()
            if event is not None:
                return event
            if inbox.error is not None:
                raise inbox.error
            await inbox.wait_for_change()

    def close(self) -> None:
        """Unsubscribes. The next subscription resumes after the acks."""
        self._driver.end_subscription(self._inbox)

    def __aiter__(self) -> Self:
        return self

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
