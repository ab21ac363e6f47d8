# A repaired hole returned at the next start

**Found by** a model that tested copies. One message was damaged and repaired on each replica in turn. After a restart of all nodes, its shard was unavailable.

**Cause.** The rewrite of the damaged segment wrote the block's hole into the manifest, even if the hole had been filled before.

**Fix.** A rewrite no longer writes holes. The manifest lists each lost block, and the checkpoint that has the block's rows marks it as replaced, atomically. Only then is the segment rewritten.

**Cost.** The manifest's new list, described in `bug-301-read-errors-delete-segments.md`.

**Test.** `filled_hole_stays_filled_wherever_a_restart_follows_its_checkpoint` in `crates/storage/tests/segments/damage.rs`.
