# 805: Members of a large cut-off site stayed ready

**Who found it.** A model, testing copies and partitions on real processes.

**How it showed.** 60 s after a site without storage was cut off, 17 to 22 of its 80 members were ready, and their first send ended as unknown.

**Cause.** That of [801](bug-801-members-stay-marked-down.md): only a silent ring neighbor started the reachability check.

**Fix.** The anchor of 801.

**Cost.** See 801.

**Test.** `idle_members_that_fill_most_of_the_ring_notice_a_partition_and_its_end` in `testing/sim/tests/scripted/partitions.rs`.
