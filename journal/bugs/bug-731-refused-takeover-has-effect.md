# Bug 731: A takeover that was reported as refused ended the other subscriber

**Found by.** A model that tested the clients, commands and examples.

**How it showed.** The node was paused for longer than the timeout, and then executed the command.

**Cause.** The libraries reported every timeout of `subscribe` as a refusal.

**Fix.** Once a takeover has been written, its timeout or interruption has an unknown outcome.

**Cost.** None.

**Test.** `test_unanswered_takeover_has_an_unknown_outcome` in sdk/conformance.
