# Bug 368: Membership churn under a long name erased another group's history

**Found by.** A model that attacked the fix of [bug 364](bug-364-archived-names-displace-no-history.md), which caused it.

**How it showed.** Beside 180,000 archived former members of short names, a group with a name of 255 bytes and 5,000 offline members was created and deleted once a second. After 45 s, a history of 3,000 messages was empty, on half-empty disks.

**Cause.** Archiving moved the mean length of the names, and a restore did not move it back. So it converged on the name with the most churn.

**Fix.** A restore subtracts its names. Rows that expire are restored first, so only the removal of a lost row leaves the mean as it is.

**Cost.** None beyond that of 364. A split still gives both halves the same mean, which is too high for one if the long names are all in the other. That was not tried.

**Test.** `repeated_archiving_under_a_long_name_does_not_raise_the_live_size` in crates/shard/src/state/tests.rs.
