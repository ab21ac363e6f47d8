# Bug 440: A purge that spares many archived former members ends as unknown (open)

**Found by.** A model that attacked the fix of bug 429, of which it is the remainder.

**How it showed.** Six deleted groups of a name owed messages to 600,000 former members. Another peer created the name and purged it. That ended as unknown after 10 s, and a second purge succeeded.

**Cause.** A purge leaves the former members archived only if it spares nobody (`crates/shard/src/service/calls/waiting.rs`). Otherwise it first restores them all, including those that it then spares.

**Not fixed.** No fix was tried.

**Test.** tests/known_bugs/core/protected_purge_times_out.py, expected to fail.
