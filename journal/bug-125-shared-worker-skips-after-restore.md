# 125: a shared worker skips sends from before a recovery

**Found by.** A model that tested the fix of bug 121.

**How it showed.** A shared worker that runs through a restore skips the sends from before `cluster recover`, without a gap.

**Cause.** Inferred: a shared subscription gives no cursor, and the library drops sequences up to `verified_sequence`.

**Fix.** None yet.

**Test.** Entry 125 of tests/known_bugs/scripts.toml, which is expected to fail.
