# Bug 258: A forced recovery returns removed peers to their groups

**Found by.** A model that tested forced recoveries.

**How it showed.** A shard continued from a replica that had crashed before a revocation and a decommission. Both peers were members and admins again.

**Cause.** The directory lists a removed peer only until every shard has reported its removal, which a forced recovery can undo.

**First fix.** A forced recovery listed up to 1,024 revoked peers again. It could not list decommissions, which would have ended those peers' later memberships in every shard.

**Rejected, by reading.** Listing the removals again under their original versions. Every peer would receive the controllers' whole table, a peer that has returned would be refused,
and of two shards that are behind by different amounts, one could skip removals.

**Fix.** The directory records the version up to which it has forgotten removals. A shard whose log is below it refuses calls, and asks the leader for the decommissions in between, in batches.
It adds all revoked peers from its own directory. The calls must wait, because a returned peer's new join would otherwise be undone by the removal.

A [successor cluster](../successor-clusters.md) may start from logs that lack a removal altogether. Each peer that moves to it names the removals in its old directory and controller log in its request for admission:
first their hash, and the list only if the leader does not know that. The old directory is overwritten only after the admission, so a crash loses nothing of it.

**Third fix.** A successor kept a revoked peer that had a replica or a vote in its first log, which a tester showed on real nodes. It now [stores that revocation](../successor-inheritance.md), and repeats it once the checks of `peer revoke` pass:
`test_successor_repeats_the_revocation_of_a_replica` in tests/durability/test_successor_inheritance.py.

**Limits.** A successor keeps a decommissioned peer that has a replica or a vote in it, because a backup's own nodes may have been decommissioned since. It also keeps a decommissioned peer that has already joined it.
A controller log that is replaced just before a crash passes nothing on.

**Cost.** One comparison per call. At the upgrade, each shard of a cluster that has ever removed a peer scans its groups once before it serves.

**Test.** `forced_shard_repeats_its_undone_removals_and_keeps_a_later_join` and `successor_repeats_the_removals_that_a_later_disk_knows_of` in testing/sim/tests/scripted/successors.rs, and tests/access_control/test_removed_peers.py.

**A holder of sealed segments** without another role was revoked at once. A tester, a model, noticed by reading that `repeat_removal` skips `check_sealed_segments`. On real nodes, a successor that lacked one further disk then lost 256 of 4,000 messages.
The revocation of each storage peer is now deferred if any shard has sealed segments, so such a peer can run in the successor until the primaries have answered. `test_successor_revokes_no_holder_of_a_last_copy_before_its_repair` in tests/durability/test_sealed_segments.py shows it.
The same case with a decommission lost nothing in one run, because that peer may join again.
