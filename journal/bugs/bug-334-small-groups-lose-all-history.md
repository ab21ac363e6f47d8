# 334: small groups lost all their history at once

**Found by** a model that checked its record of clients' requests. When 11,700 groups of three messages reached three quarters of the quota, 99% of the history was erased.

**Cause.** Each group's part of the excess was rounded up to a whole span, and a small group has only one.

**Fix** (`crates/shard/src/service/calls/quota.rs`). A part is rounded to whole messages, up or down at random, so the sum is the excess on average.

**Rejected:** carrying the remainder to the next group, which at a small excess always takes from the first groups of a scan.

**Cost.** A group with few messages loses a whole one or none, whatever their age.

**Test.** `histories_of_many_small_groups_shrink_only_to_two_thirds_of_the_disk` in `crates/shard/tests/host/quotas.rs`.
