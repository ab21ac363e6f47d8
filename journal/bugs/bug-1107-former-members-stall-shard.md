# 1107: Tens of thousands of former members made sends, purges and receipts stall their shard

**Found by.** A tester, which was a model.

**How it showed.** (a) With 30,000 former members, each send at `max_bytes` took milliseconds of every replica. (b) With 150,000, a purge timed out, and (c) so did receipts and `backlog`. (d) With 205,000, receipts are refused.

**Cause.** (a) An eviction dropped its slack only within one span, which had one message, so each send trimmed. (b) Merged ranges kept the purge from being deferred, see [1108](bug-1108-merged-ranges-retain-history.md). (c) Each batch of restored recipients trimmed the whole group. (d) A locator has no sequences, so receipts need all archived former members.

**Fix.** (a) The slack continues in the later spans, and a group without members counts its held ranges when it decides whether a trim is due. (b) That of 1108. (c) and (d): a read restores nobody. The primary scans the group's archived rows into a view, which [the design](../old-shard.md#reads-of-the-archive) describes. The search for a missing message and the count of a recipient's owed messages visited every span of its range, and now take logarithmic time.

**Cost.** (a) and (b) need protocol version 6. The first read of a group after a minute waits for the scan, and so do its peer's later calls to that group.

**Test.** `sends_at_max_bytes_share_one_scan_of_the_former_members` and `summary_visits_no_span_per_member` in crates/shard/tests/host/large_groups.rs, archive_views.rs beside it, and `test_receipts_of_a_group_with_many_former_members_are_answered` in tests/large_groups/test_former_members.py.
