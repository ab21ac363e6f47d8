# 1531: At a quota, a device could not remove a retained value

**Found by.** A tester, which was a model.

**How it showed.** An empty retained publication got 0x97 while values filled `max_bytes` or a namespace's quota.

**Cause.** The checks took only an empty payload for a removal, but a device's payload has headers. Outside a compact group, no replaced value counted as freed.

**Fix.** The removal of an existing value counts as no growth, whoever sends it.

**Cost.** A group can exceed its limit by one removal per value while those are owed.

**Test.** `device_removes_a_value_at_a_quota` in crates/shard/tests/host/retained_values.rs.
