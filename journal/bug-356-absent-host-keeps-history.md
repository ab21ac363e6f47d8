# Bug 356: While a host is down, history on a smaller disk does not give way (open)

**Found by.** A model that attacked the fix of [bug 342](bug-342-minority-disk-decides-history.md).

**How it showed.** With one quota of 24 MiB and four of 256 MiB, a large host was killed. Once history had filled the small disk, every send was refused for as long as that host was down. 11f5469 exceeds the small quota instead.

**Cause.** The four live replicas need the small disk. For dropping data, the absent one counts as empty (`ABSENT_SPACE` in `crates/replication/src/primary/space.rs`), which is the fix of bug 321.

**Not fixed.** Two designs were reviewed against the code, and neither was built.

- Dropping history after a minute of refusals erases, for a passing absence, what the complete shard has room for. That is almost all of it if the history has outgrown the small disk.
  `growth_on_a_disk_that_no_commit_needed_drops_no_history_when_another_host_is_lost` forbids it.
- Excluding the full replica down to the floor, like one whose writes fail, loses no history, and is the one to try. It acknowledges sends with three copies, where that test expects a refusal.
  It must also not pause a follower that `must_exclude_suspended` keeps for a drain, or no ack would commit.

**Test.** tests/known_bugs/histories/absent_host_keeps_history_and_refuses_sends.py, expected to fail.
