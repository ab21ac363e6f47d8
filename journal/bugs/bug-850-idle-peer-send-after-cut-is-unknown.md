# 850: An idle peer's first write after a cut ends as unknown (open)

**Who found it.** The model that fixed [839](bug-839-idle-minority-sends-end-as-unknown.md), of which this is the rest.

**How it shows.** Ten idle members are cut off with two of five storage nodes. All sends that they make 3 s later end as unknown.

**Cause.** An idle peer notices a cut only by its pings, after up to 10 s in a small cluster. Until then it transmits, and cannot tell a lost call from a lost reply.

**Why it stays.** No protocol removes it, because a cut can follow any proof of reachability. A probe before each write of an idle peer would shorten the window to a round trip,
but would add that round trip to most sends of a fleet.

**Tried.** A peer without a reply for 2 s held each new write until its shard had answered a probe. All 10 sends of the script were then refused.
But only a commit answers a probe, so each such send takes two round trips and two commits. Two simulator tests failed, for causes that were not examined: `copy_to_a_slow_disk_does_not_delay_the_log` and
`history_gives_way_to_refused_sends_after_the_quota_of_one_needed_disk_is_lowered`. It was not kept: it only narrows the window, and `unknown` is a true answer.

**Test.** `tests/availability/test_idle_peers.py`, expected to fail.
