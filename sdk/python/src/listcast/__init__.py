"""An asyncio client of a listcast node's JSON WebSocket.

Invariants:
- Operations on one group take effect in call order, at most once, also across reconnects and node restarts.
- Every operation ends within its timeout. An operation that may have taken effect is never reported as refused.
- A subscription returns each message once and in order. After a reconnect it resumes behind the last event that the
  application received.
- An application that stops receiving events delays none of its operations, and buffers a bounded amount.
"""

from ._client import Client, connect
from ._errors import OperationError, RefusedError, UnknownOutcomeError
from ._options import Limits
from ._subscription import Subscription
from ._types import Event, Gap, GroupInfo, Joined, Left, MemberInfo, MemberPage, Message

__all__ = [
    "Client",
    "Event",
    "Gap",
    "GroupInfo",
    "Joined",
    "Left",
    "Limits",
    "MemberInfo",
    "MemberPage",
    "Message",
    "OperationError",
    "RefusedError",
    "Subscription",
    "UnknownOutcomeError",
    "connect",
]
