# Bug 374: Under bursts of history, the backups compacted too slowly, and sends were refused

**Found by.** A model that attacked the fix of bug 340.

**How it showed.** With a burst every 0.3 s, the backups kept 44 to 51 MiB of segments under a quota of 48 MiB, and the primary 35. Up to 60% of the sends got `storage_full`.

**Cause.** Each rewrite of a segment waits until the applied entries are committed. A backup learned that only with the next burst, or after 500 ms.

**Fix.** While a follower's disk is three quarters full, the primary announces a commit after 20 ms. The finder's script had no refusal in two runs, and 11,811 in one without the fix.

**Cost.** On such a shard, one more message to each follower for every pause of 20 to 500 ms between entries.

**Test.** `backup_with_a_scarce_disk_learns_each_commit_without_a_further_entry` in testing/sim/tests/scripted/disks.rs.
