# 1730: An ignored message does not expire while its worker keeps subscribing again

- **Found by** a tester (a model), with real nodes, as a regression of the fix of 1720.
- **Cause:** Each rewind adds the largest lag of any subscriber to the group's progress.
- **Fix:** A group keeps only the wait in the buffers of the holder that loses it. The sessions name that holder when it ends or releases the group, and a rewind adds nothing. Adding the lag only once per message was rejected: a reader that reconnects twice before it reaches a message would get a false gap.
- **Test:** tests/retention/test_crash_loops.py. crates/connection/tests/dispatcher/read_progress.rs has one test for each of the three calls by which the sessions name the holder.
- **Cost:** The end of an exclusive subscription visits the node's groups once, as its start does.
