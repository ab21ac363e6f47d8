# 1108: Above 32,768 former members, history that nobody was owed was retained

**Found by.** A tester, which was a model.

**How it showed.** With 60,000 former members that were owed 2 MB, a group kept 52 MB under a `max_bytes` of 16 MiB, and refused every send.

**Cause.** The ranges of archived recipients are counted in a bounded number of buckets. A merge of two buckets made the messages between them count as owed. With only that fixed, the tester's case still failed: a part of a span counts with the span's mean size, so the owed 2 MB counted as 32 MB. The first test had missed that, because all its messages had one size.

**Fix.** A merge never crosses a gap of the union. Each gap takes up to two more buckets, and needs a span of the backlog anyway. A join or a leave ends a span, while the backlog has fewer than four per former member in memory or held bucket. So the ranges of former members have exact sizes, and a trim stays proportional to their number. The further spans made a purge of 150,000 former members take 9 s, because the search for a missing message did not stop at the start of its range. It does now. The first fix had also taken the boundary between two adjacent ranges for a gap, so their buckets were never merged, and it trimmed after every 256 leaves however many there were.

**Cost.** It needs protocol version 6, and ranges that were merged earlier stay so until they expire. A trim visits every gap. A range that starts at an ack within a span is still interpolated there. Buckets within the union are still merged, so if the recipient that covered them returns, messages between the others can stay until those expire.

**Test.** `max_bytes_drops_the_history_between_the_messages_of_many_former_members` and `messages_of_many_former_members_do_not_count_with_the_size_of_the_history_between_them` in crates/shard/tests/host/histories.rs, and `merges_keep_the_gaps_and_bound_the_other_buckets` in range_counts.rs.
