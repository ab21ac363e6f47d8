# 1516: Retained publications bypassed a namespace's quota, and `max_bytes` never dropped their history

**Found by.** A tester, which was a model.

**How it showed.** With an offline subscriber, 3,000 publications to one topic retained 3.3 MB under a quota of 100 KiB. A group with a history and `max_bytes` refused every send after 18.

**Cause.** The quota counted a replaced value as freed, as in a compact group. Replaced values were in the table of the compaction, where an eviction did not look.

**Fix.** One function computes a send's growth for all limits, and counts a replaced value as freed only if nobody is owed it and no history has it. A retained publication is an ordinary message, which its key pins. [The design](../history-and-retained-values.md) has the alternatives.

**Cost.** The pin needs protocol version 6. The limits are right before its activation too.

**Test.** `namespace_quota_counts_replaced_values_that_are_owed_or_in_the_history` and `max_bytes_drops_replaced_values_and_no_current_one` in crates/shard/tests/host/retained_values.rs.
