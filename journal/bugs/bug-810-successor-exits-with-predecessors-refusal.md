# 810: A node exited with 78 on the refusal of its address's previous owner

**Who found it.** A model, testing assumptions about addresses on real processes.

**How it showed.** The replacement of a revoked node exited as revoked, for 2 to 5 starts.

**Cause.** The transport gives an address's unacknowledged frames to its next occupant, and `Refused` named no peer.

**Fix.** That of [809](bug-809-reused-address-is-never-admitted.md).

**Cost.** See 809.

**Test.** `answers_to_the_previous_owner_of_the_address_are_ignored` in `crates/cluster/tests/cluster.rs`. It failed with only this half of the fix undone.
