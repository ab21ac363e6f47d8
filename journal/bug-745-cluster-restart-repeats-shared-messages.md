# Bug 745: Shared workers repeated acknowledged messages after a restart of all nodes

**Found by.** A model that tested the clients.

**How it showed.** After SIGTERM of five storage nodes, workers handled messages that others had acknowledged.

**Cause.** No shard could save the last acks. The libraries repeat them, but the first worker to reconnect got all groups before the others had.

**Fix.** Shared subscribers get no event in the first 750 ms in which a peer serves. The libraries reconnect within 250 ms.

**Cost.** That delay at each start. The messages of a worker that reconnects later still repeat.

**Test.** `groups_wait_after_a_start_for_the_acks_of_other_workers` in crates/connection.
