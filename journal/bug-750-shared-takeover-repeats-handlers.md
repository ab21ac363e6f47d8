# 750: a shared takeover on the same client repeats messages

**Found by.** A model that tested the fix of bug 739.

**How it showed.** `subscribe` with `shared` and `takeover` over an open subscription gave the messages of running handlers to another worker.

**Cause.** That path ends the earlier inbox with `handle_error` instead of `close`, so `draining_groups` stays empty.

**Fix.** None yet.

**Test.** Entry 750 of tests/known_bugs/scripts.toml, which is expected to fail.
