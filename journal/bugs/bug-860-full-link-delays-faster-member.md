# 860: A member with spare bandwidth stays behind beside one whose link is full

**Who found it.** A model that attacked the fix of [bug 856](bug-856-paused-site-never-catches-up.md). This is the rest of [846](bug-846-slow-member-delays-fast-members.md).

**How it shows.** Two members of a site have separate links of 5.6 and 8 Mbit/s, and their group uses 5.5. After a pause of 3 s, the faster one still lags by 7 to 12 s after 64 s, in 5 of 5 runs. Nothing is lost.
Under 11f5469 it caught up within 24 s, in one run.

**Cause (from a trace).** The rates are 1.05 and 1.55. `classify_rate` keeps members in one class if their rates differ by less than a factor of 1.5, and a class advances at the rate of its rearmost member.

**Tried.** Demoting a member from a rate of 1.25 down and a factor of 1.3 on, after three samples, passed in 1 of 5 runs. The classes did separate.
But the faster member's rate then fell under 1 at times, probably because it receives multicasts again, and the slower one returned to its class.

**Fix.** [One mechanism for catching up](../catch-up.md) has replaced the code above.

**Test.** It is under `tests/catch_up`.
