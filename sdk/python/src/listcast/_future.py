"""The result of an operation that has been queued."""

import asyncio
import threading
import time
from collections.abc import Callable, Coroutine
from contextlib import suppress
from contextvars import Context
from typing import Any, Self, TypeVar

from ._errors import UnknownOutcomeError

Result = TypeVar("Result")
# The time for which another event loop waits beyond an operation's deadline for the client's loop to end it.
DEADLINE_MARGIN = 1.0


def find_running_loop() -> asyncio.AbstractEventLoop | None:
    try:
        return asyncio.get_running_loop()
    except RuntimeError:
        return None


class OperationFuture(asyncio.Future[Result], Coroutine[Any, Any, Result]):
    """A future that is also a coroutine, as `create_task`, `TaskGroup` and `run_coroutine_threadsafe` require."""

    __slots__ = ()

    def send(self, _value: object) -> Any:
        return self.__await__().send(None)

    def throw(self, error: Any, _value: object = None, _traceback: object = None) -> Any:
        raise error

    def close(self) -> None:
        self.cancel()


class ThreadSafeFuture(OperationFuture[Result]):
    """The future of a call from outside the client's event loop. Any loop may await it. Its first outcome counts."""

    def __init__(self, loop: asyncio.AbstractEventLoop, deadline: float) -> None:
        super().__init__(loop=loop)
        self._deadline = deadline
        self._lock = threading.Lock()
        self._waiters: list[tuple[asyncio.AbstractEventLoop, Callable[[Any], object], Context | None]] = []

    def get_loop(self) -> asyncio.AbstractEventLoop:
        return find_running_loop() or super().get_loop()

    def add_done_callback(self, callback: Callable[[Self], object], /, *, context: Context | None = None) -> None:
        loop = self.get_loop()
        with self._lock:
            self._waiters.append((loop, callback, context))
        if self.done():
            self._notify_waiters()
        elif loop is not super().get_loop():
            message = "the operation timed out: the client's event loop is stopped or blocked"
            delay = self._deadline + DEADLINE_MARGIN - time.monotonic()
            timer = loop.call_later(delay, self.set_exception, UnknownOutcomeError("unavailable", message))
            with self._lock:
                self._waiters.append((loop, lambda _: timer.cancel(), None))

    def remove_done_callback(self, callback: Callable[[Self], object], /) -> int:
        with self._lock:
            waiters, self._waiters = self._waiters, [waiter for waiter in self._waiters if waiter[1] != callback]
            return len(waiters) - len(self._waiters)

    def set_result(self, result: Result, /) -> None:
        self._resolve_once(super().set_result, result)

    def set_exception(self, exception: type | BaseException, /) -> None:
        self._resolve_once(super().set_exception, exception)

    def cancel(self, msg: Any = None) -> bool:
        return self._resolve_once(super().cancel, msg)

    def _resolve_once(self, resolve: Callable[[Any], object], argument: object) -> bool:
        with self._lock:
            if self.done():
                return False
            resolve(argument)
        self._notify_waiters()
        return True

    def _notify_waiters(self) -> None:
        with self._lock:
            waiters, self._waiters = self._waiters, []
        for loop, callback, context in waiters:
            # The waiter's loop may have been closed.
            with suppress(RuntimeError):
                loop.call_soon_threadsafe(callback, self, context=context)
