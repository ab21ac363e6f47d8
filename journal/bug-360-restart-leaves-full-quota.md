# Bug 360: With three replicas, a restart can leave a quota full of copies (open)

**Found by.** A model that attacked the fix of bug 351.

**How it showed.** Five hosts with `--replicas 3` were at 82% of their quotas, and one was stopped for 22 s. In 3 of 6 runs another host stayed full, and most sends were refused until the run ended. 11f5469 showed it in 1 of 3.

**Cause** (from the code, not confirmed). With three replicas no substitute is spare (`Replica::is_spare_substitute`), so copies take the margin. A move back must leave a third of the receiver free, even if the source is full.
That does not explain why moves to a receiver at 49% were cancelled.

**Not fixed.** No fix was tried.

**Test.** tests/known_bugs/histories/restart_leaves_full_quota.py, expected to fail.
