# Bug 707: The gateway tutorial lost messages after the README's commands

**Found by.** A model that tested the clients, commands and examples.

**How it showed.** A browser that changed its gateway got messages 1, 2 and 6.

**Cause.** The room existed without a history, the gateway acknowledged at once, and it skipped what was gone without a notice.

**Fix.** The gateway adds a history to an existing room. If it is no admin, it exits and names the command. A browser whose position has left the history gets a `gap` event. The gateway also binds its port before it takes the subscription over.

**Cost.** None.

**Test.** `test_gateway_gives_an_existing_room_a_history_and_reports_a_gap` in examples. Unlike the original script, it fails if the admin's gateway does not start.
