# 857: Backlogs in many groups stopped a member's other groups

**Who found it.** A model that attacked the fix of [bug 853](bug-853-backlog-blocks-other-groups.md). The fix of [bug 842](bug-842-small-site-never-catches-up.md) caused both.

**How it showed.** With 60 MB spread over 50 or 200 groups, 25 of 40 live groups delivered nothing for 15 to 34 s. Nothing was lost.

**Cause.** While fetches yielded, one group at a time had the whole window. A group that lacked one message waited for 256 KiB of every backlog.

**Fix.** The window is divided among all groups, as without yielding. The code that finished one group after another is deleted, with the limit that 853 gave it.
The script of 842 passes without it in three of three runs, and this bug's longest stall is 1 s in two runs.

**Cost.** Backlogs advance together, so each buffers its multicasts for longer. A part of [bug 855](bug-855-late-multicasts-stop-fetches.md) returned, and needed a second fix.

**Test.** `many_backlogs_that_yield_to_multicasts_all_advance_within_one_window` in `crates/member/tests/inbox/fetches.rs`. The test of 842 no longer asserts that a group gets two consecutive turns.
