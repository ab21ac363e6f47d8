# Bug 258: A forced recovery returns removed peers to their groups (open for decommissions)

**Found by.** A model that tested forced recoveries.

**How it showed.** A shard continued from a replica that had crashed before a revocation and a decommission. Both peers were members and admins again.

**Cause.** The directory lists a removed peer only until every shard has reported its removal, which a forced recovery can undo.

**Fix.** A forced recovery of a shard lists up to 1,024 revoked peers again, which bounds the size of its delta.

**Still open.** A repeated decommission would apply to every shard, and end the memberships that the peer has been given since, with their backlog. Repeating it for one shard, or at its original version, needs a change of the peer protocol.

**Cost.** Every shard scans its groups once after a forced recovery, if a peer was ever revoked.

**Test.** `a_forced_recovery_needs_the_blocked_epoch_and_an_intact_log` in crates/controller. tests/known_bugs/recoveries/recovery_returns_decommissioned_peer.py shows the open part.
