# Bug 152: After a start from images, the ack of a subscription's cursor skipped sends

**Found by.** A model that tested the fix of bug 139.

**How it showed.** The application acknowledged its cursor 5 before the library had reconnected, and got no gap for the new 2 to 5.

**Cause.** The ack of a sequence that no event has shown is a request, which names no history.

**Fix.** Up to a [confirmed cursor](bug-151-restore-ends-subscription-with-cursor.md), it is an ordinary ack with the cursor's history. Without that confirmation it is a stored number, as in [109](bug-109-crashed-peer-accepts-fork.md).

**Cost.** Such an ack waits for the library's ack delay.

**Test.** That of 151.
