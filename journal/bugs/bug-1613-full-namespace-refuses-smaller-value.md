# 1613: A full namespace refused to shrink a value that a former member was owed

**Found by.** A tester, which was a model.

**How it showed.** Replacing 1,000 bytes by 10 got `storage_full` after a member that had not acknowledged the value was removed.

**Cause.** The old value stays for that member, so the send does grow the namespace.

**Fix.** A replacement that is no larger may exceed the quota by an eighth. Without a bound, a cycle of join, send and leave would fill the disks.

**Cost.** Beyond that eighth, such a replacement is still refused. Removing the key always works.

**Test.** `full_namespace_replaces_values_that_former_members_are_owed_until_it_is_an_eighth_over` in crates/shard/tests/host/quotas.rs.
