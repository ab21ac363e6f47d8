# 1609: A join that followed a decommission was acknowledged, and then undone

**Found by.** A tester, which was a model.

**How it showed.** An admin added a peer right after its decommission had returned. The peer got `long_absence`, and no later message.

**Cause.** A shard delays the scan that removes decommissioned peers, by 20 ms to seconds, and decided joins meanwhile.

**Fix.** While a peer's removal is pending, the primary has each call repeated that would make it a member or an admin.

**Cost.** Such a call waits for the scan. The primary can apply the rule only once its directory has the decommission. [1615](bug-1615-join-overtakes-decommission.md) showed that a join can be faster, without any fault.

**Test.** `decommission_undoes_no_later_call` in crates/shard/tests/host/memberships.rs.
