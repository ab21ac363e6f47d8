# Bug 356: While a host was down, history on a smaller disk made every send fail

**Found by.** A model that attacked the fix of [bug 342](bug-342-minority-disk-decides-history.md).

**How it showed.** With one quota of 24 MiB and four of 256 MiB, a large host was killed. Once history had filled the small disk, every send was refused for as long as that host was down. 11f5469 exceeds the small quota instead.

**Cause.** Admitting and dropping used different quorums. The four live replicas needed the small disk, but for dropping data the absent one counted as empty (bug 321).

**Fix** (`exclude_full_followers` in `crates/replication/src/primary/space.rs`). An absent or failing replica counts as empty for admitting data too, down to the floor. A follower that this quorum does not need leaves the
configuration once only a 128th of its disk is free. It is paused only after that is activated, so no commit ever waits for a paused replica. If the activation is late, sends are refused once the follower has used up its slack.
A member stays while the others are as full, so equal disks keep their copies. The commit rule and the floor are unchanged.

**What failed.** The first version ignored the small disk only after its exclusion, so a large group was refused for its share before. The second needed the paused follower again whenever another disk filled.
It then received the log each time, and grew from 24 to 31 MiB (measured).

**Rejected.** Dropping history after a minute of refusals erases, for a passing absence, what the complete shard has room for. Pausing first is simpler, but stops all commits while the controllers have no leader.

**Cost.** With one of five hosts down and one full, a send is acknowledged with three copies, as after two failures. [Bug 363](bug-363-full-disk-at-the-floor.md) remains.

**Tests.** `disk_that_fills_while_another_host_is_down_causes_no_refusal`, `growth_on_a_disk_that_no_commit_needed_drops_no_history_when_another_host_is_lost` and
`paused_replica_receives_no_log_when_the_remaining_ones_fill` in testing/sim/tests/scripted/disks.rs.
