# 1314: A deleted payload stayed in an undone row of a former primary

**Found by.** A tester, which was a model, on real nodes.

**How it showed.** A send timed out in a partition, its retry got another sequence, and that was deleted. The first primary still had the payload after 90 s.

**Cause.** A snapshot only masks the rows of undone entries. An erasure rewrote the segments with the deleted key, and those of dropped shards.

**Fix.** An erasure rewrites every segment that has a mask. The masks are stored, so that also holds after a restart. The segments are marked while no rewrite runs, whose output would lose the mark.

**Cost.** The first deletion after a diverged log has been replaced rewrites the few segments with undone rows.

**Test.** `erasure_removes_the_rows_of_undone_entries` in crates/storage/tests/segments.
