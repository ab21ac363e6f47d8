# 1408: A backup failed while one segment got steady deletions

**Found by** a tester, a model, on real nodes.

**How it showed.** With one deletion a second and `--max-rate 1MiB`, each successor of a segment was deleted before its copy had ended.

**Cause.** The copy was slower than the rewrite, and started again with each new segment.

**Fix.** A shard rewrites one segment at a time, at 8 MB a second. Once the segments of its first snapshot are copied or gone, its copy reads at 32 MiB a second or more, so that each attempt leaves less than the one before.

Pinning a segment was rejected, because a deleted payload must leave the disks within a minute. Listing an older copy in a later snapshot needs a new manifest format and an edit of the shard's state, and still has to copy each segment within the life of one version.

**Test.** `test_slow_backup_ends_while_a_segment_is_rewritten_again_and_again` in tests/durability/test_online_backups.py.

**Cost.** Those reads exceed a lower `--max-rate`. The bug remains if the link or the destination takes less than the rewrites produce.
