# Bug 160: An earlier subscription's progress hid a confirmed cursor

**Found by.** A model that tested the fixes of bugs 152 and 780.

**How it showed.** As bug 152, if the client's earlier subscription had left a message unacknowledged: after a start from images, the ack of the cursor skipped new sends without a gap.

**Cause.** Every ack of the group applied to the earlier progress, which lacks the cursor. The ack became a request, which names no history.

**Fix.** The earlier progress takes only the acks of sequences that it has delivered, in all three libraries.

**Cost.** None.

**Test.** `test_ack_of_a_confirmed_cursor_names_its_history_despite_earlier_handlers` in sdk/conformance.
