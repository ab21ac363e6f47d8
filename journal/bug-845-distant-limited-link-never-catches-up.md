# Bug 845: A distant member on a limited link never catches up (open)

**Found by.** A model that attacked the fix of bug 841. 11f5469 has it too.

**How it shows.** With a round trip of 140 ms and a link of 12 Mbit/s that is 55% used, one pause of 8 s leaves a lag that grows to 19 to 33 s within a minute. Fetches reach only 2 to 5 Mbit/s.

**Cause.** Not established. The congestion window, or the share in `resize_share`, may stay small.

**Fix.** None was tried yet.

**Test.** tests/known_bugs/routes/distant_limited_link_never_catches_up.py, which is expected to fail.
