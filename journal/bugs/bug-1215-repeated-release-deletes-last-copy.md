# 1215: A repeated release deleted the last copy of a segment

**Found by.** A tester, which was a model, as a lead from reading. The simulator then showed it. The fix of 1308 had caused it.

**How it showed.** Holders of one segment were paused in turn, until a repair unlisted the copy of the first. The other copies were then lost. When that holder resumed, the primary had it delete its copy before a repair could use it. A restarted holder reports its copy first, and kept it in every run.

**Cause.** A release is repeated until its holder confirms it, and the repetition did not count the remaining copies again.

**Fix.** The release of a copy of a listed segment is repeated only while that segment has its target of confirmed copies. The holder's report makes the copy a source of the repair meanwhile.

**Cost.** A surplus copy stays for as long as its segment lacks copies. An erasure replaces the segment, so it does not wait.

**Test.** `repeated_release_spares_a_copy_that_has_become_the_last_one` in testing/sim/tests/scripted/removals.rs, with a mutant.
