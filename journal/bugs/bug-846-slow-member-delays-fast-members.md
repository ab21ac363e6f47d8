# Bug 846: One slow member keeps its site's fast members from catching up

**Found by.** A model that attacked the fix of bug 841.

**How it shows.** Three members with a round trip of 200 ms are paused for 4 s, and one has too slow a link. The other two lagged by 30 to 41 s in 3 of 6 runs. 11f5469 showed a milder form in 1 of 4, so it may be partly a regression.

**Cause.** The [shared answers](bug-803-members-never-catch-up.md) had one batch in flight per group and site, and gave three quarters of the time to the rearmost member, which could never catch up.
That part was a regression. The causes of [845](bug-845-distant-limited-link-never-catches-up.md) added to it, and 11f5469 failed in 1 of 3 further runs.

**Fix.** The primary measures each member's rate while it does not wait for a turn, relative to the group's rate. Members take turns only within their class: under 0.5, under 1, under 1.5, or more.
These fixed bounds caused [856](bug-856-paused-site-never-catches-up.md), and are now relative. Shared answers now use the bulk lane, like direct ones.

**Tried.** With one class for all rates under 1, a member whose congestion window was still growing waited for the slow one, which kept the window small.

**Cost.** Up to four batches per group and site are in flight.

**Test.** `member_catches_up_beside_one_that_cannot` in `crates/shard/src/service/reconciler/shared_answers.rs`. A simulated copy of the script passed without the fix, and was dropped.
The script passed in 5 of 5 runs.
