# Bug 526: A successor's send erased an idempotency key of its predecessor

**Found by.** A model that checked recorded histories against the promises.

**How it showed.** The second group of a name used a key of the first for another payload. A retry of the first send was then saved again in the third group.

**Cause.** A name has one row per sender and key, and the second send overwrote it.

**Planned fix.** The row keeps the unexpired sends of the deleted groups, each with its log index, which the primary puts into the entry. The row's span lasts until the last of them
expires. A key is limited to 1,024 such sends, which bounds the row.

**Test.** tests/known_bugs/core/successor_key_erases_predecessor_key.py, which is expected to fail.
