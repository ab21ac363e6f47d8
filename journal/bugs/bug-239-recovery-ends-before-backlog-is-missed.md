# Bug 239: A forced recovery reported success before its shards found their backlog missing

**Found by.** A model that tested the operator's procedures.

**How it showed.** The hosts with the complete copies were lost while the others were still copying. `cluster recover --accept-data-loss` printed "the cluster serves". 10 s later, most shards were unavailable until the command ran again.

**Cause.** The command ended after 2 s without an unavailable shard. A primary reports a missing backlog only once every live holder has declined it for 10 s.

**Fix.** The status counts the shards without a live, complete replica, and the command ends only when there is none. So it sees each report, and accepts or refuses that loss.

**Cost.** One more field in the status. If the remaining copies take over 20 s without a change of the status, the command ends as unknown and asks to be repeated, although the shards serve.

**Test.** `forced_recovery_ends_only_after_it_has_given_up_the_missing_backlog` in testing/sim/tests/scripted/backlog_copies.rs. The simulator has its own loop, with the same condition.
