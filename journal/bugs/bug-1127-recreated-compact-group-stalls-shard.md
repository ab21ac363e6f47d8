# 1127: Sends to a recreated compact group stalled its shard

- **Found by** a tester (a model), with real nodes. Release 0.5.0 has it too.
- **How it showed:** A compact group with 150,000 keys and an absent member was deleted and created again. Each send then took 15 to 30 ms of the primary, and other groups waited for 8 to 10 s.
- **Cause:** Each trim summed the sizes of all values that the deleted group still owed.
- **Fix:** The compaction keeps that sum current as messages are added and dropped. It is computed once after a creation or a start.
- **Cost:** 16 bytes of memory per compact group.
- **Test:** `send_visits_no_value_that_a_deleted_group_still_owes` in crates/shard/tests/host/large_groups.rs.
