# 1019: Silent shards took every retry of a sender, and its healthy shards got none

**Found by.** A tester, which is a model.

**How it showed.** Without a controller leader, a sender that had been cut off for 6 s got no send to its healthy shards for 15 to over 25 s.

**Cause.** The fix of 1001 gave all silent shards two retries a second, and whichever asked first got them.

**Fix.** Retries get their slots in the order of their first requests, per primary, and calls and fetches share them evenly. One slot probes all silent shards of that primary together.

**Cost.** With P silent primaries and no directory update, a healthy one waits up to P/2 s for its turn, or P s if fetches wait too. A constant rate of retries allows no less.

**Test.** `test_healthy_shards_resume_beside_silent_shards` in tests/availability, and `retries_take_turns_and_abandoned_requests_take_no_slot` in crates/member.
