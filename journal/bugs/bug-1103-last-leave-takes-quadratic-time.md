# 1103: The leave of a compact group's last member, with many leased keys, stalled its shard

**Found by.** A tester, which was a model.

**How it showed.** With 200,000 leased keys, other groups' sends took up to 8 s, and the shard was still unavailable 100 s after a restart.

**Cause.** A group without members trims after each message. Each removal leaves a replaced value that the former member is owed, and each trim visited all of those.

**Fix.** That of [1102](bug-1102-trim-visits-owed-removals.md).

**Cost.** None besides that.

**Test.** `last_leave_removes_its_leased_keys_in_linear_time` in crates/shard/tests/host/large_groups.rs.
