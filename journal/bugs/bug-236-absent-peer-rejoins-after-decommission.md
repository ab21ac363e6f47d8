# Bug 236: A peer that was away through a forced recovery and its decommission rejoined

**Found by.** A model that tested the operator's procedures.

**How it showed.** A member was paused during `cluster recover --accept-data-loss` and `peer decommission`. On its return it joined again, instead of exiting with 78.

**Cause.** A remainder of [bug 206](bug-206-decommissioned-peer-rejoins.md). The restored directory had never listed the process, so it took its missing entry for an undone admission, and restarted at once.

**Fix.** Without an entry, the process asks the leader first, as after any removal. The leader knows whether the peer was decommissioned after that process's admission.

**Cost.** A peer that first joined after the backup restarts one round trip later.

**Test.** `peer_that_is_paused_through_a_forced_recovery_and_its_decommission_exits` in testing/sim/tests/scripted/histories.rs.
