# 901: A decommission counted a segment's holder whose failure was not detected yet

**How it showed.** With two copies, one holder was paused, and the other was decommissioned at once (measured with real nodes). It is [227](bug-227-removal-counts-undetected-failure.md) for segments.

**Cause.** The leader read the primaries' summaries, which count a holder until the directory marks it down.

**Options.** The leader cannot ping the holders, because it knows no segment. Pinging every storage peer, and counting each silent one against the lowest number of copies, would refuse nearly every
decommission in a fleet with churn. A list of holders in the summary has no bound.

**Fix.** The leader sends the batch's peers to each primary with segments, every 200 ms for up to 2 s. The primary queries the other holders of their segments, and names the peers without which one would have no
holder that has answered since. It answers once the silent holders can change nothing, because a refusal must not take the whole 2 s. That replaces the count of removals since the last summary. A peer that has left the directory is still checked against the summaries.

**Cost.** A decommission takes 200 ms longer, and is refused while a shard with segments has no primary that answers.

**Test.** `holder_is_not_decommissioned_for_a_copy_whose_failure_is_not_detected_yet` in the simulator, and its mutant.
