"""The timeout of a shared subscription's handlers, with an explicit clock."""

import itertools

from listcast import Limits
from listcast._acks import AckTable
from listcast._inbox import Inbox

TIMEOUT = 60


def start_inbox(previous: Inbox | None) -> Inbox:
    inbox = Inbox(1, {}, {"shared": True}, Limits(), AckTable(itertools.count()), previous)
    inbox.handle_started()
    return inbox


def test_later_subscriptions_keep_the_handover_deadline_of_each_group() -> None:
    inbox = start_inbox(None)
    for now, group in [(0, "first"), (25, "second")]:
        inbox.groups[group].record_delivery(1, 1)
        inbox.close()
        assert inbox.expire_handovers(now, TIMEOUT) == TIMEOUT
        inbox = start_inbox(inbox)
    inbox.begin_release("first")
    inbox.begin_release("second")
    assert inbox.expire_handovers(TIMEOUT, TIMEOUT) == 25 + TIMEOUT
    assert set(inbox.groups) == {"second"}
    assert inbox.expire_handovers(25 + TIMEOUT, TIMEOUT) is None
    assert not inbox.groups
