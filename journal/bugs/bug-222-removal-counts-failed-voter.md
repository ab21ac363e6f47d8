# Bug 222: A removal counted a controller whose disk had failed

**Found by.** A model that tested the operator's tools.

**How it showed.** One of three hosts failed every fsync. The revocation of a healthy peer was accepted, and stopped the cluster.

**Cause.** The check counted each voter that the directory showed as up.

**Fix.** Revocations, decommissions and drains do not count a voter that has failed, or whose process does not vote, by the same data as `status`.

**Cost.** They are refused for a moment after a voter's restart, if they need that voter.

**Test.** `voter_whose_disk_has_failed_does_not_count_for_a_removal_or_a_drain` in crates/controller.
