# 850: An idle peer's first write after a cut ends as unknown (open)

**Who found it.** The model that fixed [839](bug-839-idle-minority-sends-end-as-unknown.md), of which this is the rest.

**How it shows.** Ten idle members are cut off with two of five storage nodes. All sends that they make 3 s later end as unknown.

**Cause.** An idle peer notices a cut only by its pings, after up to 10 s in a small cluster. Until then it transmits, and cannot tell a lost call from a lost reply.

**Why it stays.** No protocol removes it, because a cut can follow any proof of reachability. A probe before each write of an idle peer would shorten the window to a round trip,
but would add that round trip to most sends of a fleet. It was not built.

**Test.** `tests/known_bugs/routes/idle_peer_send_after_cut_is_unknown.py`, expected to fail.
