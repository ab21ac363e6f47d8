# 1305: A deletion after a failover during sealing never erases its segment

**Found by.** A tester, which was a model, on real nodes.

**How it showed.** 90 s after the run had ended, every holder still had the payload.

**Cause.** A message that was still in the primary's memory was taken to be in no segment, so its deletion marked none. That holds only on the replica that has sealed it. A backup keeps messages in memory until its own checkpoint.

**Fix.** The deletion always names the log index of the message. The entry's format and effect are unchanged.

**Cost.** None.

**Test.** `new_primary_erases_a_sealed_payload_of_which_it_has_no_row` in testing/sim/tests/scripted/erasure.rs, with a mutant.
