# Bug 211: The upgrade stored a backlog twice

**Found by.** A model that tested the copies.

**How it showed.** A replica that lacked one entry received the whole backlog again, kept both, and reached its quota.

**Cause.** Its rows had the last index of its own log, and the primary's had another, so both versions were live.

**Fix.** See bug 207: equal rows have the same index, and are not sent.

**Cost.** See bug 207.

**Test.** `lagging_replica_keeps_its_converted_backlog_and_receives_the_rest` in crates/cli.
