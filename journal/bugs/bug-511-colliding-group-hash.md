# Bug 511: A call was never answered beside a group with the same 32 hash bits

**Found by.** A model that tested the features of groups.

**How it showed.** One peer's call to `g80301` overtook its call to `g79982`, which then ended as `unavailable`.

**Cause.** A logged call named its group by 32 bits, so the earlier call counted as overtaken within its group.

**Fix.** A logged call has 64 further bits from SipHash. Calls that were logged before the upgrade keep their 32.

**Other options.** The name itself would be exact, but a window has up to 131,072 calls, and a caller 65 windows.

**Cost.** 8 bytes per logged call, 16 bytes of memory per caller, and one more hash of the name per call and replica.

**Test.** `call_for_a_group_with_a_similar_hash_neither_overtakes_nor_answers_another` and `record_of_format_version_2_still_answers_a_retry` in
crates/shard.
