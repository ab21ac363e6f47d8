# Bug 435: A restart of its node expired the backlog of a busy consumer

**Found by.** A model that checked its record of clients' requests against the promises.

**How it showed.** A consumer acknowledged without a pause through a backlog that was older than a retention period. Its node restarted for 2 s, and 40% of the messages became `expired` gaps.

**Cause.** A group that waits for its turn makes progress while its subscriber does, but the primary logged that only when the messages were due. If the node was down then, nobody could deny the stall.

**Fix.** The primary logs that progress unasked, as it does a wait for the system ([bug 401](bug-401-waiting-subscriber-gets-gap.md)). It asks a lagging member 16 times per period of the group, if that is shorter than the cluster's.

**Cost.** One lookup of the group per report that has an undelivered message, and up to 16 log entries per period for each waiting group. Groups with a short period poll their laggards more often.

**Test.** `wait_for_a_turn_counts_as_progress_after_the_node_has_gone_down` in crates/shard. The finder's script passes.
