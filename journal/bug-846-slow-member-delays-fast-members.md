# Bug 846: One slow member keeps its site's fast members from catching up (open)

**Found by.** A model that attacked the fix of bug 841.

**How it shows.** Three members with a round trip of 200 ms are paused for 4 s, and one has too slow a link. The other two lagged by 30 to 41 s in 3 of 6 runs. 11f5469 showed a milder form in 1 of 4, so it may be partly a regression.

**Cause.** From reading: the shared answers have one batch in flight per group and site, and give three quarters of the time to the rearmost member.

**Fix.** None was tried yet.

**Test.** tests/known_bugs/routes/slow_member_delays_fast_members.py, which is expected to fail.
