# 862: A member's pause ended the slow start of its primary's idle link

**Who found it.** The model that fixed [855](bug-855-late-multicasts-stop-fetches.md). With that fix, the simulator test of [846](bug-846-slow-member-delays-fast-members.md) failed. With other seeds it failed in 3 of 12 runs, with the fix and without it.

**How it showed.** After a pause of 4 s, a member with a round trip of 200 ms took 15 s to reach the full rate of an unlimited link (simulated). Nothing was lost.

**Causes.** Only reminders were in flight during the pause, but the link took their timeouts for congestion twice:

- The third timeout lowered the slow-start threshold to 32 KiB.
- A segment that was sent after that timeout, during the same stall, counted as a new loss. That ended slow start at 8 KiB. The fix of [845](bug-845-distant-limited-link-never-catches-up.md) had exempted only the earlier segments.

**Fix.** Timeouts keep the threshold if less than the smallest window is outstanding, and no loss of such a stall reduces the window again.
The first change alone did not affect the simulator. With both, all 12 seeds pass, and no member lacks more than 52 messages.

**Cost.** After a stall, an idle link probes its path as fast as a new one, and so can overflow a queue once.

**Tests.** `timeouts_shorten_the_next_slow_start_only_if_the_link_was_busy` in `crates/transport/src/congestion.rs`, and
`distant_members_catch_up_beside_one_whose_link_is_too_slow` in `testing/sim/tests/scripted/network.rs`.
