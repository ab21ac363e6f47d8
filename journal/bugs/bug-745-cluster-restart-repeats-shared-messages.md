# Bug 745: Shared workers repeated acknowledged messages after a restart of all nodes

**Found by.** A model that tested the clients.

**How it showed.** After SIGTERM of five storage nodes, workers handled messages that others had acknowledged.

**Cause.** No shard could save the last acks, and the node forgot them and the groups' holders. The libraries repeat acks, but the first worker to reconnect got all groups before the others had.

**Fix.** A peer that stops passes a handover record to the next one, through `handover.record` if the process exits. It has the unsaved acks of a shared subscription, and the holder of each group that was not released.
The next peer applies it before any subscription starts, if its identity and cluster are the same. So the acks no longer need their worker, and the groups of handlers that outlast the stop's 7 s wait for their holder, as after a disconnect.

**Tried first.** No event in the first 750 ms in which a peer serves. That covers only the workers that return by then. It stays, because a crash leaves no record.

**Cost.** One synced file at such a stop, and those 750 ms at each start.

**Test.** `test_acks_that_no_shard_could_save_outlast_an_orderly_restart_without_their_worker` in sdk/conformance. In crates/connection: `unsaved_acks_of_a_worker_outlast_restarts`, `unreleased_groups_wait_for_their_holder_after_a_restart` and `groups_wait_after_a_start_for_the_acks_of_other_workers`.
