# Bug 705: A shared worker that closed repeated the messages of its running handlers

**Found by.** A model that tested the clients, commands and examples.

**How it showed.** The other worker received all 3 messages, and the cursor stayed 0.

**Cause.** Closing the subscription wrote `unsubscribe` at once, which moves the groups.

**Fix.** A closed shared subscription returns no event, answers releases, and writes `unsubscribe` once all that it has returned is acknowledged. The client's `close` waits for that too, within its timeout.

**Cost.** A worker that closes its subscription with an unacknowledged message, and keeps its client, holds its groups for 60 s. `close` then takes the whole timeout. `listen`, and a Python block that ends with an exception, do not wait. The benchmark of sharing now acknowledges before it unsubscribes.

**Test.** `test_closed_shared_subscription_keeps_its_groups_until_its_handlers_finish` in sdk/conformance.
