# Bug 151: A restore ended a subscription whose group had been idle since its cursor

**Found by.** A model that tested the fix of bug 139.

**How it showed.** The library reconnected before `cluster recover`, and its cursor was refused as beyond the last sequence, although the node had accepted it before.

**Cause.** [139's fix](bug-139-given-cursor-has-no-history.md) cannot tell such a cursor from a wrong one.

**Fix.** A connection that has called `history` gets one `cursors_confirmed` once all its cursors are checked. A library then names them like positions that it has read.
Until then, for example while one of their shards is unavailable, the rule of 139 applies.

**Cost.** 8 bytes per cursor until that item, and one pass over a library's groups per connection.

**Test.** `test_confirmed_cursor_and_its_ack_count_as_read_in_a_lost_history` in sdk/conformance.
