# Bug 744: A disconnect ended a shared `close` before its handlers

**Found by.** A model that tested the clients.

**How it showed.** The close succeeded before the handlers' acks, and another worker got their messages.

**Cause.** A disconnect cleared the groups that the close waited for, and a closed subscription did not subscribe again.

**Fix.** It keeps them, subscribes again under its `subscriber_id`, and unsubscribes after the acks.

**Cost.** A close without a node now waits for the handlers too, within its timeout.

**Test.** `test_closing_worker_keeps_its_groups_through_a_reconnect` in sdk/conformance.
