# 1315: At the limit of deleted messages, each refusal took 10 ms

- **Found by** a tester (a model), with real nodes. Release 0.5.0 has it too.
- **How it showed:** A group retained 100,000 deleted messages. Of 3,000 further deletions, over half ended as `unavailable` instead of `storage_full`, and other groups waited for up to 1 s.
- **Cause:** The search for a tombstone to evict asked of each one whether its message was retained.
- **Fix:** The search visits only the ranges between the spans. Deleted values of a compact group that a former member is still owed are in no span, and are still visited.
- **Test:** `deletion_at_the_limit_visits_no_retained_tombstone` in crates/shard/tests/host/large_groups.rs.
