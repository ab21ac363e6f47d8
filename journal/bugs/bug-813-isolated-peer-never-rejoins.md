# 813: A running peer stayed isolated after all peers that it knew were replaced

**Who found it.** A model, testing the simulator's open seeds on real processes.

**How it showed.** A member was cut off while the three storage nodes were replaced. 120 s after the partition it still refused sends, although the directory listed its address.

**Cause.** Only the down peer searched. Nobody contacted it.

**Fix.** In each ring round, every peer samples one index of the directory, and sends one unacknowledged ping if that peer is marked down. The ping's unknown sender
makes the receiver fetch the directory from it. Pings by the leader alone would have cost it a key agreement for each dead peer of the fleet.
After its removal from the directory, ten minutes later, a peer needs one valid seed.

**Cost.** On average, a dead peer gets under one datagram per ring round: every 8 s in a large cluster, for ten minutes (calculated).

**Test.** `member_returns_although_every_peer_that_it_knew_is_gone` in `testing/sim/tests/scripted/partitions.rs`.
