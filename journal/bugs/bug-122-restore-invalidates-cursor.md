# Bug 122: After a restore, a valid cursor ended a subscription

**Found by.** A model that checked recorded histories against the promises.

**How it showed.** At the backup, an offline member was owed the `left` of a deleted group. The name was created again, and the member stored a cursor in it. After the restore,
that cursor ended its whole subscription with `invalid_request`.

**Cause.** An archived former member brings its group back as `Retired`, with the old `last_sequence`. `skip_sequences` has not raised that, and `create_status` reported it.

**Fix.** The status of a retired group has at least the shard's index floor, as that of any group that was in memory at the skip. The sequence floor would not do:
it differs among the replicas after a split, so a member's head could exceed the first sequence of the name's next group.

**Cost.** None.

**Test.** `status_of_a_restored_former_member_covers_the_sequences_of_a_lost_history` in crates/shard.
