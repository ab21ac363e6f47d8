# 860: A member with spare bandwidth stays behind beside one whose link is full (open)

**Who found it.** A model that attacked the fix of [bug 856](bug-856-paused-site-never-catches-up.md). This is the rest of [846](bug-846-slow-member-delays-fast-members.md).

**How it shows.** Two members of a site have separate links of 5.6 and 8 Mbit/s, and their group uses 5.5. After a pause of 3 s, the faster one still lags by 7 to 12 s after 64 s, in 5 of 5 runs. Nothing is lost.
Under 11f5469 it caught up within 24 s, in one run.

**Cause (from the code).** `classify_rate` keeps members in one class if their rates differ by less than a factor of 1.5, and a class advances at the rate of its rearmost member.

**Fix.** None was tried.

**Test.** `tests/known_bugs/routes/full_link_delays_faster_member.py`, expected to fail.
