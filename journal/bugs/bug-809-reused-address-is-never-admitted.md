# 809: A node at another peer's former address was never admitted

**Who found it.** A model, testing assumptions about addresses on real processes.

**How it showed.** It was not admitted after 60 s and 613 requests.

**Cause.** It adopted the incarnation from an `AdmissionConflict` that answered the address's previous owner.

**Fix.** `AdmissionConflict` and `Refused` name the peer that has asked, and any other peer ignores them.

**Cost.** 16 bytes in both messages.

**Test.** `answers_to_the_previous_owner_of_the_address_are_ignored` in `crates/cluster/tests/cluster.rs`. It failed with only this half of the fix undone.
