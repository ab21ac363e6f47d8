"""An asyncio client of a listcast node's JSON WebSocket.

Invariants:
- Operations on one group take effect in call order, at most once, also across reconnects and node restarts.
- Every operation ends within its timeout. An operation that may have taken effect is never reported as refused.
- A subscription returns each event once and in order. After a reconnect it resumes behind the last event that the
  application received.
- An application that stops receiving events delays none of its operations, and buffers a bounded amount.
"""

from ._client import Client, connect
from ._errors import OperationError, RefusedError, UnknownOutcomeError
from ._future import OperationFuture
from ._options import Limits
from ._subscription import Subscription
from ._types import (
    BacklogHolder,
    ConnectionState,
    Event,
    Gap,
    GroupInfo,
    GroupPage,
    GroupSummary,
    Joined,
    Left,
    LongAbsence,
    MemberInfo,
    MemberPage,
    Message,
    MessageInfo,
    MessagePage,
    Receipts,
    StatePage,
    Transient,
    UnreadCount,
)

__all__ = [
    "BacklogHolder",
    "Client",
    "ConnectionState",
    "Event",
    "Gap",
    "GroupInfo",
    "GroupPage",
    "GroupSummary",
    "Joined",
    "Left",
    "Limits",
    "LongAbsence",
    "MemberInfo",
    "MemberPage",
    "Message",
    "MessageInfo",
    "MessagePage",
    "OperationError",
    "OperationFuture",
    "Receipts",
    "RefusedError",
    "StatePage",
    "Subscription",
    "Transient",
    "UnknownOutcomeError",
    "UnreadCount",
    "connect",
]
