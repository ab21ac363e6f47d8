# 1446: A restart let a successor rotate to a secret that its restored node then refused

**Found by** a tester, a model, on real nodes. The fix of 1442 had caused it.

**How it showed.** The nodes restarted between the file and the reload of step 1. All reloads then took a secret without the prefix, and the restored node failed at its next start.

**Cause.** A reload checked only an accepted secret that was new to the process.

**Fix.** Each reload applies [the check of a start](../successor-secrets.md) to both secrets. A rotation by restarts alone stops at the first node of step 2.

**Test.** `test_rotation_by_restarts_needs_the_prefix_of_the_successor` in tests/durability/test_rehearsed_restores.py.

**Cost.** None.
