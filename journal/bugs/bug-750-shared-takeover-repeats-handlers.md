# 750: a shared takeover on the same client repeats messages

**Found by.** A model that tested the fix of bug 739.

**How it showed.** `subscribe` with `shared` and `takeover` over an open subscription gave the messages of running handlers to another worker.

**Cause.** That path ends the earlier inbox with `handle_error` instead of `close`, so `draining_groups` stays empty.

**Fix.** A takeover records the groups of running handlers as `close` does, so the new subscription inherits them.

**Test.** `test_shared_takeover_by_the_same_client_waits_for_its_running_handlers` in sdk/conformance.
