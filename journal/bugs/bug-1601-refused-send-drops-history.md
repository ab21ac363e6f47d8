# 1601: A refused send dropped history

**Found by.** A tester, which was a model.

**How it showed.** A send that did not fit beside one owed message was refused as `storage_full`, and 19 of 20 messages were gone. A refusal by a namespace's quota dropped 28 of 30.

**Cause.** The primary logged the release of history while it decided the send, before the remaining checks. Refusals for the limit of compact messages and for a slow fan-out followed it too.

**Fix.** The decision only computes what could be dropped. The history is evicted after the send is logged, by the function that also serves a lowered limit.

**Cost.** None. A failover between the two entries leaves the group above its limit until the new primary's first review.

**Test.** `send_that_max_bytes_refuses_drops_no_history` and `namespace_quota_refuses_a_send_without_dropping_history` in crates/shard/tests/host/histories.rs.
