# Bug 529: A retry from before the upgrade ended as unknown although an archived member proved its group

**Found by.** A model that attacked the fix of bug 527.

**How it showed.** The only member of a group had been one since its first message, but was offline and had a gap. After the upgrade, a keyed retry got `idempotency_conflict` with the outcome `unknown`.

**Cause.** `find_key_origin` saw only the members in memory.

**Fix.** If the origin of a key is unknown, the call first restores the group's archived members.

**Cost.** Such a retry waits for the disk, as a list of the members does.

**Test.** `archived_member_proves_that_a_key_from_before_the_upgrade_is_of_its_group` in crates/shard. The finder's script was run on real processes after the fix.
