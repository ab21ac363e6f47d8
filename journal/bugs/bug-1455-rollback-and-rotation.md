# 1455: A successor's node could not be upgraded after a rollback and a rotation

- **Found by** a tester, which is a model. The fix of 1443 caused it.
- **How it showed:** A node ran 0.6.0 once and went back to 0.5.0, which then rotated the secret. At its next upgrade, it exited with 1.
- **Cause:** It had written `predecessor.id`, which demands a prefix that 0.5.0 does not keep.
- **Fix:** A node writes that file only once protocol version 6 is active, when no node of 0.5.0 is left.
- **Cost:** Until the activation, a rehearsal's node starts with the live secret, as one of 0.5.0 does. The rule for the controller log still protects the live cluster.
- **Test:** tests/upgrades/test_successor_rollback.py.
