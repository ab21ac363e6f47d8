# Bug 530: A replayed creation of format version 2 differed from a checkpointed one

**Found by.** A model that read the code while it fixed the keys from before the upgrade. It was shown only in unit tests.

**How it showed.** A replica that had a group's creation in its log treated the group as created after the upgrade. Its receipts did not restore the readers that version 2 had archived, and it
judged old idempotency keys otherwise than a replica that had the creation in a checkpoint.

**Cause.** `Group::create` set `first_sequence` for every entry. A checkpoint of version 2 lacks the field, and 0 marks such a group.

**Fix.** Only an entry after the upgrade sets it.

**Cost.** The replica that replays knows no more about the group's predecessors than the others.

**Tests.** `receipts_restore_a_reader_that_was_archived_before_the_upgrade` and `key_from_before_the_upgrade_has_a_known_origin_only_where_the_group_proves_it` in crates/shard/src/state/tests.rs,
which no longer clear the field themselves.
