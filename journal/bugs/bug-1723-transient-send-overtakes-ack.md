# 1723: A transient send overtakes `ack_durably`

- **Found by** a tester (a model), with hung disks, after the fix of 1705.
- **Cause:** A transient send waited only for the calls of its group, and an ack is no call.
- **Fix:** It also waits for the ack's barrier.
- **Test:** tests/transient_sends/test_transient_after_ack.py.
