# 1816: A partial recovery of many shards exited with 3

**Found by** a tester, a model, on real nodes.

**How it showed.** `cluster recover` recovered 396 of 666 shards, and reported a refusal without an effect.

**Cause.** It compared the lengths of the status's lists of shards, which end at 64.

**Fix.** It compares the counts.

**Test.** `outage_size_counts_the_shards_that_the_status_does_not_list` in crates/node.

**Cost.** None.
