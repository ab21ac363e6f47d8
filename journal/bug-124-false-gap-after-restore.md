# 124: a reconnect after a restore gives a false gap

**Found by.** A model that tested the fix of bug 121.

**How it showed.** After a restore, a client that reconnects gets a false `lost` gap over restored messages that it has read but not acknowledged. An ack of that gap drops them.

**Cause.** A regression of the fix of bug 121: `verify_cursor` takes every unacknowledged cursor below `index_floor` as ambiguous.

**Fix.** None yet. Sequences that the backup held could be exempt.

**Test.** Entry 124 of tests/known_bugs/scripts.toml, which is expected to fail.
