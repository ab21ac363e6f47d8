# Bug 205: A drain left a single host

**Found by.** A model that tested the operator's tools, and one that tested replication.

**How it showed.** Of two storage hosts, one ran several nodes. The drain of the other succeeded, and all sends failed.

**Cause.** The node capped the copies that it required at the number of other hosts, even below the two that a send needs.

**Fix.** The leader accepts a drain only if the hosts that are up reach the floors of the shards and the controllers, as those will be after this drain and the
concurrent ones (`leader/drains.rs`).

**Cost.** See bug 204.

**Test.** `drain_of_the_second_host_is_refused_although_the_first_has_a_majority_of_the_controllers` in crates/cli.
