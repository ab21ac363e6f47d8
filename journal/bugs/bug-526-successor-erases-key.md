# Bug 526: A successor's send erased an idempotency key of its predecessor

**Found by.** A model that checked recorded histories against the promises.

**How it showed.** The second group of a name used a key of the first for another payload. A retry of the first send was then saved again in the third group.

**Cause.** A name has one row per sender and key, and the second send overwrote it.

**Fix.** The row keeps the unexpired sends of the deleted groups, each with its log index, which the primary puts into the entry. The row's span lasts until the last of them
expires. A key is limited to 1,024 such sends, which bounds the row.

**Cost.** A send under a key that 1,024 deleted groups still have is refused as `idempotency_conflict`. Its entry and row grow with each such group. The other keys
of an extended span last longer too. A span has one more number.

**Tests.** `key_of_a_deleted_group_lasts_for_its_period_after_a_successor_has_reused_it` and `key_that_1024_deleted_groups_have_is_refused_until_one_expires` in crates/shard.
