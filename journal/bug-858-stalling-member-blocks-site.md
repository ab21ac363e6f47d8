# 858: A large site on a busy link does not catch up beside a stalling member (open)

**Who found it.** The model that fixed [856](bug-856-paused-site-never-catches-up.md), of which this is the rest.

**How it shows.** 20 members share a link that their group fills to 46%, and are paused for 3 to 9 s. One stays stopped for 90% of the time. The median lag was 46 and 58 s after 72 s. Nothing is lost.
995cfca does not catch up either, but lags by only 19 and 31 s. Without the stalling member, the lag fell to 2 to 4 s and then rose again, whereas 995cfca catches up within 32 s. So this is a regression of 846.
At 30% load with the stalling member, 1 of 2 runs failed.

**Cause (not confirmed).** The stalling member has its own rate class, whose batches take a part of the link. The others' rate then falls under 1, where noise can divide them further.

**Tried.** With two classes, the median lag ended at 4, 5 and 66 s in three variants, but [846](bug-846-slow-member-delays-fast-members.md) returned in the simulator.
With one class, which undoes the fix of 846, the case without a stalling member passed in 3 of 3 runs, but the script of 846 failed in 2 of 3.
The classes stay, because 846 affects members with unlimited links, and 11f5469 does not catch up on a shared link either.

**Test.** `tests/known_bugs/routes/stalling_member_blocks_site_catch_up.py`, expected to fail.
