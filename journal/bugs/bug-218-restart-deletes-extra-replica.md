# Bug 218: A restart deleted the extra replica

**Found by.** A model that tested replication.

**How it showed.** On six hosts, a holder of a large backlog restarted. It deleted its copy, and received the whole backlog again.

**Cause.** A dropped member was kept as a former one only below the replica target, which omits the extra replica.

**Fix.** While its backlog needs the extra replica and the configuration lacks it, a shard keeps a member that has stopped, unless another peer of that host has
replaced it. The primary asks its state, because the target loses its sixth entry with the host.

**Cost.** A lost holder stays in the directory until a substitute is complete, the backlog shrinks, or it is decommissioned.

**Test.** `restarted_holder_of_a_large_backlog_keeps_its_copy` in testing/sim.
