# 1729: The ack of an earlier `long_absence` confirms a later one after a restart

- **Found by** a tester (a model), with real nodes, after the fix of 1703. 0.5.0 has it too.
- **Cause:** An ack names no notice, and the node's queue of notices is in memory.
- **Fix:** Each library counts its unacknowledged notices, read or buffered. When `hello` shows another incarnation, those are obsolete, and their acks are dropped. The node repeats a notice that nobody has confirmed.
- **Not chosen:** An ID in the event would change the public `LongAbsence` of three libraries. Holding an ack until all received notices are processed misses one that is in flight.
- **Test:** tests/notices/test_absence_ack_after_a_restart.py, in all three languages.
- **Cost:** If a peer restarts within its process while a notice is unacknowledged, the node still expects that ack. Later notices of that client then come once more.
