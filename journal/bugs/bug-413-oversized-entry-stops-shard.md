# Bug 413: A large expiry or decommission stopped a shard

**Found by.** Models that tested the features of groups and the documented formats.

**How it showed.** Over 524,288 memberships expired or were decommissioned together. Every later send to the shard ended as `unavailable`, while the status was
healthy.

**Cause.** `Entry::Expire` and `Entry::RemovePeers` had no bound in bytes, and no frame could carry them to a backup. `Restore` and `Progress` had none either.

**Fix.** The one place that appends entries halves each that exceeds 1 MiB (`state/entry_parts.rs`). Only the last part of a removal has its version.

**Cost.** A large entry is encoded once per halving.

**Test.** `expiry_of_more_members_than_fit_one_entry_is_divided` in crates/shard/tests/host/reviews.rs, and `only_the_last_part_of_a_removal_has_its_version`.
