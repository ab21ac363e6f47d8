# 126: a running member follows restored images

**Found by.** A model that tested the fix of bug 121.

**How it showed.** If the directory has not changed since the restored images, a running member skips the sends from before `cluster recover`, without a gap.

**Cause.** Inferred: `follow_history` returns on `has_ancestor`, so the undone acks stay.

**Fix.** None yet.

**Test.** Entry 126 of tests/known_bugs/scripts.toml, which is expected to fail.
