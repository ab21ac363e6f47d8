# Bug 742: Browsers lacked the messages between two memberships of their gateway

**Found by.** A model that tested the clients and examples.

**How it showed.** The gateway was removed from the room and added again. Its browsers got neither the messages in between nor a gap until the next send.

**Cause.** Only a message made the gateway read the history for a connected browser.

**Fix.** `joined`, `gap` and `long_absence` do so too. A read that was in flight at such an event is followed by another.

**Cost.** One read of the history per browser and such event.

**Test.** `test_gateway_writes_the_messages_between_two_memberships` in examples.
