# 527: the retry of a send from before the upgrade is refused

**Found by.** A model that tested the fix of bug 501.

**How it showed.** After an upgrade from 11f5469, a retry to a group that was never deleted got `idempotency_conflict`, because all members had joined after the send.

**Cause.** 11f5469 did not record whether a key belongs to a predecessor, so `may_have_inherited_key` refuses when no membership rules that out.

**Fix.** None yet. The change that caused it stays, because the earlier behavior acknowledged a send without saving it.

**Test.** Entry 527 of tests/known_bugs/scripts.toml, which is expected to fail.
