# 1731: A steady reader gets an `expired` gap after a short outage of its node

- **Found by** a tester (a model), with real nodes, from a lead of the fix of 1720. 0.5.0 has it too.
- **Cause,** by reading: The primary does not log the time that a message has waited in a subscriber's window.
- **Fix:** While a holder acknowledges only earlier deliveries, and has paused for less time than it has worked, the node reports the group as waiting for its turn instead of as ignored. The primary already logs the progress of such groups. It cannot decide that itself, because a short idle time may also come from a new process.
- **Test:** tests/retention/test_reader_outages.py.
- **Cost:** Up to 16 progress entries per period for such a group, which can expire a sixteenth of a period later.
