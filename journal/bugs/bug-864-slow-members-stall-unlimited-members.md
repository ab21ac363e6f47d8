# 864: A member with an unlimited link stalls beside slow members of its site

**Who found it.** A model that tested the partial fix of [858](bug-858-stalling-member-blocks-site.md), 51c425af.

**How it shows.** A group of 5.5 Mbit/s has four unlimited members and five with 500 kbit/s each, in one site. Without any fault, an unlimited member falls behind, catches up, and falls behind again. No loss was seen.
With 51c425af, it lagged by 10 to 32 s in 7 of 8 runs. On 809a542 it lagged by 14 s in 1 of 5. On 11f5469 it lagged by at most 3.2 s in 5 runs, so this is a regression.
With the slow members in another site, 3 of 3 runs passed.

**Cause (from the code, not confirmed).** Slow members relay for their site, so a fast member misses messages and fetches them. One low sample makes it share answers (`Reader::record_rate`).
It then waits for the slow readers' turns of up to 16 s, and its own answer may pass through a slow relay.

**Tried.** 51c425af is reverted. The largest lag was then 5 to 11 s, and over 8 s in 2 of 5 runs on a loaded machine. Nothing else was tried.

**Fix.** [One mechanism for catching up](../catch-up.md) has replaced the code above.

**Test.** It is under `tests/catch_up`.
