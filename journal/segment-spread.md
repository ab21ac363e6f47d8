# Spreading old segments over new sites

**Problem.** The copies of a segment stayed where they were first placed ([bug 1213](bugs/bug-1213-segments-stay-in-their-first-site.md)).

**Decision.** A site is a segment's majority site if the other sites have under half of its copy target. The review then orders a copy in a site that has at least two fewer.
When that copy is confirmed, one entry lists it and unlists a copy of the majority site. So a move never lowers the number of copies, and a failover in the middle leaves only an orphan.
In the simulator, five copies went from 5 to 4 + 1, 3 + 2 and 2 + 2 + 1 as hosts were added, with one transfer per step and none afterwards.

**Options, all rejected by reasoning.**

| Option | Why not |
|---|---|
| Move until the spread is even | Each further site would move a copy of every segment, although the loss of any site already leaves most copies. Repeated samples of candidates would also find the smallest site for every segment |
| Move only if one site has all copies | With 4 + 1, the loss of a site and one disk loses messages, which new segments survive |
| Add the copy, and release every surplus in the review | The surplus after a holder's return saves a repair at its next outage. It would also free the copies of a lowered `--segment-copies` at once, but the disks give those up when they need the room |
| Queue every segment with a majority site | With two sites, 3 + 2 is final, and each review would try all segments again in one step. The survey compares each with a cached list of candidates instead |

A move uses the fill limit of new data, 75%. A disk sheds above that limit, so the two cannot alternate.
