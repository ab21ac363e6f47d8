# 1303: Deleting a key's current value gives followers different states at one sequence

- **Found by** two testers (models), with real nodes. At one sequence, three followers had the old value, an empty value, and no key.
- **Cause:** The deletion changed the state without a sequence or an event.
- **Fix:** The entry of the deletion also appends the key's removal, so no failover separates them. No limit refuses the removal, and a full disk refuses the whole deletion. The manual's recipe takes a deleted event for a skipped one, because the state is exact only from the removal on.
- **A mistake on the way:** The removal replaces the value, so at first a repeated deletion was refused at once. It now succeeds as long as the tombstone exists.
- **Test:** `deletion_of_a_current_value_appends_one_removal_even_to_a_full_group` in the shard, and tests/retention/test_deleted_values.py.
- **Cost:** Protocol version 6. The value is no longer retained, so a repeated deletion is refused once every member has acknowledged it. A value that 0.5.0 has deleted gets its removal only if it is deleted again.
