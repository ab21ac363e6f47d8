# 822: Without a controller leader, idle members refused sends to a healthy shard

**Who found it.** A model, testing the fix of [804](bug-804-minority-sends-stay-unknown.md) on real processes. That fix and the anchor of 801 had caused it.

**How it showed.** With most controllers dead and few healthy shards, 2 of 450 sends to one of them were refused as cut off.

**Cause.** A dead anchor starts a reachability check in every round. Each check pinged random primaries, and now and then met none with a quorum.

**Fix.** From its third attempt on, a check also pings the peer that ended the last one. That was not enough: a peer's first check of an outage could still miss, and the script showed 1 refusal in 90 sends.
So these attempts also ping the primaries in turn, twice as many each time, and all have been asked before the verdict that none has a quorum.

**Cost.** Two more pings in the third attempt of a check. A peer on a minority side pings every primary a few times in the 12 s before its verdict.

**Test.** `first_check_of_an_outage_finds_the_only_primary_with_a_quorum` and `idle_peers_keep_finding_the_few_shards_that_have_a_quorum` in `testing/sim/tests/scripted/partitions.rs`.
