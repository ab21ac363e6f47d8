# 1013: Sequences skipped after a step of the wall clock, or a reboot of a minority

**Found by.** A tester, which is a model.

**How it showed.** Sequences skipped after a restart across a clock step of two hours. They also skipped when two of five hosts had rebooted, and a third was still absent.

**Cause.** A marker's age was measured on the wall clock. In the second case, two replicas have a proof, two have none, and one is absent.

**Fix.** A marker has a second record with the time since the boot, which earlier releases ignore. The second case is not fixed. The four replicas see exactly what they would see if three disks, the absent one among them, had been restored from images after serving in a later configuration. Not skipping could then repeat sequences, and waiting for the fifth would stop a shard that has its quorum.

**A second attempt** let two proven replicas of five decide. In the simulator, two others then served with the fifth while those were down, and were restored from images. The shard gave out a sequence twice, so the change was dropped. `proven_minority_skips_because_the_others_may_have_served_without_it` in testing/sim keeps that case.

**Cost.** One clock read and about 25 bytes per write of the marker.

**Test.** `step_of_the_wall_clock_does_not_age_a_marker` in crates/node. The second case is an expected failure in tests/exactly_once/test_sequence_skips.py.
