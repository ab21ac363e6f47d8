# Bug 147: The rehearsal of a restore rolled a healthy cluster back

**Found by.** A model that attacked the fix of [bug 144](bug-144-absent-majority-resumes-lost-history.md), which caused it.

**How it showed.** A cluster had moved to new nodes, whose seeds still named the old addresses. A backup was restored and recovered there. The healthy cluster joined that copy, and lost all 100 later sends without a gap.

**Cause.** The leader pinged seeds that were no live peers, and took the recovered copy for its successor.

**Fix.** That ping is undone. A cluster cannot tell a rehearsal from the recovery that was meant to replace it, and the manual's procedure avoids bug 144.

**Cost.** Bug 144 needed a narrower ping. A recovered copy still replaces a cluster that it is in contact with, as a restore must, so the manual puts a rehearsal on a separate network.

**Test.** tests/durability/test_diverged_clusters.py.
