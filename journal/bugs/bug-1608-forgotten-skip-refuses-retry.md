# 1608: A saved conditional send's retry got `idempotency_conflict` after eight skips

**Found by.** A tester, which was a model.

**How it showed.** The first send after a skip had an `expected_sequence` and an idempotency key. After eight more skips, its retry was told that it had lost.

**Cause.** The retry is compared with the sequence before the skip, but the group had forgotten that skip.

**Fix.** A group keeps a skip while it has an unexpired key from an entry between that skip and the next.

**Cost.** It needs protocol version 6. A group with keys keeps 16 bytes per skip of their retention period.

**Test.** `retry_of_a_conditional_send_gets_its_sequence_after_many_skips` in crates/shard/tests/host/skips.rs.
