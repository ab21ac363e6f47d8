# Bug 365: A paused follower that gained a little space exceeded its quota

**Found by.** Two models that fixed other bugs, when a few more bytes of state made a simulator test fail.

**How it showed.** A full backup that no quorum needed stored 2.5 MiB on a quota of 2 MiB.

**Cause.** A compaction freed a few kilobytes, which ended the pause. The primary then sent all of the log that the follower lacked, up to the window of 1 MiB, before the next report of its space.

**Fix** (`crates/replication/src/primary/space.rs`). If that log exceeds its free space, an unneeded follower receives a snapshot instead. The filling of holes stops at a full disk.

**Wrong guess.** A new test for bug 356 had shown the same size. It was taken for a second response with rows, and the test's limit was raised. That limit is restored.

**Cost.** A snapshot instead of a short log.

**Tests.** `full_backup_that_no_quorum_needs_keeps_its_reserve_and_returns_after_the_acks` and `disk_that_fills_while_another_host_is_down_causes_no_refusal` in testing/sim/tests/scripted/disks.rs.
