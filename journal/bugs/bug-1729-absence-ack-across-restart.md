# 1729: The ack of an earlier `long_absence` confirms a later one after a restart

- **Found by** a tester (a model), with real nodes, after the fix of 1703. 0.5.0 has it too.
- **Cause:** An ack names no notice, and the node's queue of notices is in memory.
- **Fix:** **Open.** The libraries could drop the ack of a notice from another `start_id`.
- **Test:** An expected failure in tests/notices/test_absence_ack_after_a_restart.py.
