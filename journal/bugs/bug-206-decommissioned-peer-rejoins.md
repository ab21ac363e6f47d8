# Bug 206: A decommissioned peer rejoined without a notice

**Found by.** Two models, which tested the specifications and earlier leads.

**How it showed.** A running member was decommissioned. It was admitted again within a second, and its subscriber got no event, although the peer was in no
group.

**Cause.** The directory forgot the decommission once the shards had reported, before the peer had seen it. The peer took it for an ordinary removal.

**Fix.** The controllers keep the version of each peer's last decommission. A process that was admitted before it is told so, and exits with 78. A later one is
admitted with that version, and gives its subscribers `long_absence` until its stored mark has passed it.

**Rejected.** Keeping the IDs in the directory, which every peer holds and downloads.

**Cost.** About 20 bytes in the controllers' snapshot, and 50 of their memory, per peer that was ever decommissioned. The table follows the snapshot's other
fields, so older ones still decode. Decommissions of 11f5469 are not in it. One more field and refusal in the protocol.

**Test.** `decommissioned_peer_exits_and_gets_long_absence_once_if_it_returns` in crates/cli;
`decommission_stays_in_a_snapshot_after_the_directory_has_forgotten_it` in crates/controller.

**After a forced recovery.** A model that tested the operator's procedures saw the bug again. A process that had run through `cluster recover
--accept-data-loss` attributed any later removal of its entry to that restore, and joined again. It now does so only until the restored directory has listed it.
`peer_that_is_decommissioned_after_a_forced_recovery_exits` in crates/cli shows it.
