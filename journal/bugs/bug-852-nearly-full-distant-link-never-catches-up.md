# 852: A distant member whose link one group nearly fills never catches up (open)

**Who found it.** The model that fixed [845](bug-845-distant-limited-link-never-catches-up.md), of which this is the rest.

**How it shows.** With a round trip of 140 ms and payloads that take 80% of 12 Mbit/s, the lag stays at 8 to 9 s after a pause of 8 s. At the script's 82% it grows, and in one run it did so even without the pause.

**Cause.** A group has one answer of at most 1 MiB in flight, so the link is idle for a round trip after each.

**Tried.** Larger answers, as 845 describes. A fix has to keep two fetches of a group in flight.

**Since then.** [Fetches are pipelined](../catch-up.md), and distance no longer matters. But headers leave under a tenth of this link, and the backlog lane uses only about nine tenths of what it has.
The lag stayed at 10 to 12 s for 140 s. Even a perfect transport would need about 70 s, and the test allows 41.

**Test.** `tests/known_bugs/routes/distant_nearly_full_link_never_catches_up.py`, expected to fail.
