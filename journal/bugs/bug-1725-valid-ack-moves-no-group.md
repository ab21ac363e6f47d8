# 1725: A valid ack beyond the known head moves no shared group

- **Found by** a tester (a model), with real nodes, as a regression of the fix of 1708. The group waited for 59 s.
- **Cause:** Such an ack was ignored when it arrived, and nothing saw it succeed.
- **Fix:** The session layer keeps it until its result.
- **Test:** tests/exactly_once/test_acks_ahead_of_the_node.py.
