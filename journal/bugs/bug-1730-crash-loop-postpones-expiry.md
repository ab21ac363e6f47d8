# 1730: An ignored message does not expire while its worker keeps subscribing again

- **Found by** a tester (a model), with real nodes, as a regression of the fix of 1720.
- **Cause:** Each rewind adds the largest lag of any subscriber to the group's progress.
- **Fix:** **Open.** The fix of 1720 stays, because a false gap is worse than a late one. The rewind should use the lag of the former holder, and add it once for each message.
- **Test:** An expected failure in tests/retention/test_crash_loops.py.
