# 1107: Tens of thousands of former members made sends, purges and receipts stall their shard

**Found by.** A tester, which was a model.

**How it showed.** (a) With 30,000 former members, each send at `max_bytes` took milliseconds of every replica. (b) With 150,000, a purge timed out, and (c) so did receipts and `backlog`. (d) With 205,000, receipts are refused.

**Cause.** (a) An eviction dropped its slack only within one span, which had one message, so each send trimmed. (b) Merged ranges kept the purge from being deferred, see [1108](bug-1108-merged-ranges-retain-history.md). (c) Each batch of restored recipients trimmed the whole group. (d) A locator has no sequences, so receipts need all archived former members.

**Fix.** (a) The slack continues in the later spans, and a group without members counts its held ranges when it decides whether a trim is due. (b) That of 1108. (c) is open. A restore now leaves the trim of a large group to its review, but the read still took 7 to 9 s on a loaded machine, and other groups' sends 40 ms meanwhile (measured once each, and not profiled). (d) is open too. Both need an index of the archive by group and sequence, which is a new layout.

**Cost.** It needs protocol version 6. Receipts still restore every archived former member, and each review and each replicated ack of such a group visits all of its disjoint ranges.

**Test.** `sends_at_max_bytes_share_one_scan_of_the_former_members` in crates/shard/tests/host/large_groups.rs. (d) has `test_receipts_of_a_group_with_many_former_members_are_answered` in tests/large_groups/test_former_members.py.
