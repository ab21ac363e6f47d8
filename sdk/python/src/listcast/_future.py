"""The result of an operation that has been queued."""

import asyncio
from collections.abc import Coroutine
from typing import Any, TypeVar

Result = TypeVar("Result")


class OperationFuture(asyncio.Future[Result], Coroutine[Any, Any, Result]):
    """A future that is also a coroutine, as `create_task`, `TaskGroup` and `run_coroutine_threadsafe` require."""

    __slots__ = ()

    def send(self, _value: object) -> Any:
        return self.__await__().send(None)

    def throw(self, error: Any, _value: object = None, _traceback: object = None) -> Any:
        raise error

    def close(self) -> None:
        self.cancel()
