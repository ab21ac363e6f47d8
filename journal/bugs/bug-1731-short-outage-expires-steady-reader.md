# 1731: A steady reader gets an `expired` gap after a short outage of its node

- **Found by** a tester (a model), with real nodes, from a lead of the fix of 1720. 0.5.0 has it too.
- **Cause,** by reading: The primary does not log the time that a message has waited in a subscriber's window.
- **Fix:** **Open.**
- **Test:** An expected failure in tests/retention/test_reader_outages.py.
