# Bug 516: Acknowledged messages kept a group at `max_bytes`

**Found by.** A model that followed up the leads of the other tests.

**How it showed.** Of over 256 offline former members, the one that was furthest behind returned and acknowledged everything. The group still retained
80,677 bytes instead of 37, and refused sends.

**Cause.** The hold, which stands in for archived recipients, was one range that shrank only by age. It also covered the messages between their
memberships.

**Fix.** The hold counts the starts and ends of its recipients' ranges, and retains their union. A restore subtracts that recipient's ranges.

**Other options.** Restoring all recipients to compute the union again would take quadratic time while they return one by one.

**Cost.** About 6 bytes of the group's record per distinct start or end. Beyond 32,768 of them, near neighbors are merged, and the messages between
them stay until they expire. After the upgrade, a group whose hold is one range restores its archived recipients once, and archives them again.

**Test.** `archived_former_members_retain_only_what_they_are_owed`, `former_members_that_were_archived_before_the_upgrade_retain_only_what_they_are_owed` and
`union_covers_the_remaining_ranges_and_is_exact_until_a_merge` in crates/shard.

**The idempotency keys of earlier releases** counted toward no group. After the upgrade, each primary now reads the rows of the keys, one group at a time, and logs their numbers
(`crates/shard/src/service/earlier_keys.rs`). They are counted by generation, so they expire about when they would have. That costs one read per group, once, and one kind of entry.
The test is `keys_from_before_the_upgrade_count_once_toward_their_group_until_they_expire` in crates/shard/tests/host/upgrades.rs.

**What stays open.** A deleted group that had left memory under 11f5469 left only its last sequence, so the period of its keys cannot be known, and no fix is possible. Those keys are not counted either.
A second model agreed: keeping all such keys for the longest possible period would make a later group of the name refuse an equal send whose key has expired. Counting them is possible, but needs a scan
of every row of the shard to find the deleted names, and was not built. They are gone after one period of the cluster.
