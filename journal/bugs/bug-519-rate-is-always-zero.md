# Bug 519: `sort=rate` reported 0 for every group

**Found by.** A model that ran the earlier fault tests and used the dashboard.

**How it showed.** Every group had the rate 0 under load.

**Cause.** A listing took its sample and never stored it.

**Fix.** It stores the sample, by name instead of by hash. A group that was created since counts from its first sequence.

**Cost.** A sample takes 32 bytes per group instead of 16.

**Test.** `list_by_rate_counts_the_sends_since_the_previous_list` in crates/shard.
