# Bug 331: One restart filled the other disks, and every send was refused

**Found by.** A model that tested the operator's procedures.

**How it showed.** With `--replicas 3` on four hosts at 82% of their quotas, SIGTERM of one node made the other three copy its backlog until they were full.

**Cause.** A shard below its replica floor needs a substitute whatever its room, and the substitute filled its holes up to the last byte of its capacity.

**Fix.** While a holder on another host is down and a write quorum of the others remains, a replica fills its holes only until a sixteenth of its capacity is free. It takes part in writes meanwhile.
A drain, a replaced disk and a shard with fewer holders still fill the disk, but only after 10 s. Without that delay, 4 of 10 runs still failed: a stopping holder is live like a draining one, and a new replica
learns the holders only after its first ack.

**Rejected.** A margin at the start of a copy. The floor needs the copy anyway, and the receiver would forget the margin at its restart.

**Cost.** If the host stays away, the rows that would have fit into that sixteenth have one copy less until it returns or is decommissioned. The shard counts as under-replicated.

**Test.** `substitute_without_room_for_the_backlog_leaves_space_for_sends` in testing/sim/tests/scripted/disks.rs.
