# 852: A distant member whose link one group nearly fills never catches up (open)

**Who found it.** The model that fixed [845](bug-845-distant-limited-link-never-catches-up.md), of which this is the rest.

**How it shows.** With a round trip of 140 ms and payloads that take 80% of 12 Mbit/s, the lag stays at 8 to 9 s after a pause of 8 s. At the script's 82% it grows, and in one run it did so even without the pause.

**Cause.** A group has one answer of at most 1 MiB in flight, so the link is idle for a round trip after each.

**Tried.** Larger answers, as 845 describes. A fix has to keep two fetches of a group in flight.

**Since then.** [Fetches are pipelined](../catch-up.md), and distance no longer matters. But headers leave under a tenth of this link, and the backlog lane uses only about nine tenths of what it has.
The lag stayed at 10 to 12 s for 140 s. Even a perfect transport would need about 70 s, and the test allows 41.

**Measured again.** Simulated, with the same shares and round trip, the member uses 93 to 94% of its link without the framing, and the lag falls by 0.08 s a second: from 8.7 s at 16 s to 2 s at 100 s.
The transport alone delivers 92% of such a link as payload, also with 2 ms of jitter, so a gentler reduction of its window has nothing left to gain. On a steady path, the minutes are therefore the link's.
With real nodes at a load average of 60 to 130, the member got about 2% of the messages, and its lag grew to 43 to 49 s (three runs). We infer that the stalls of the test's router look like a queue to the backlog lane, and did not trace it.
Fetching on the bulk lane while multicasts are declined would not yield to that. It was not built, because on a shared link the trial would then always succeed, at the cost of the others' live traffic (858).

**Test.** `tests/known_bugs/routes/distant_nearly_full_link_never_catches_up.py`, expected to fail.
