# 1203: `peer revoke` bans the holders of last copies

**Found by.** A tester, which was a model, on real nodes.

**How it showed.** Both holders of a segment had left the directory. Their decommission was refused, but their revocation succeeded, and they exited with 78 when they returned.

**Cause.** A revocation checked nothing for a peer outside the directory, and an expiry checked no segment at all.

**Fix.** [One check](../removal-check.md) covers both.

**Cost.** An expired storage peer that is still needed is asked about again every 10 s.

**Test.** `last_holder_that_has_left_the_directory_is_kept_also_during_a_failover` and `holder_expires_only_once_another_one_has_its_segments` in testing/sim/tests/scripted/removals.rs.
