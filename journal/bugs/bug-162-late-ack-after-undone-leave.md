# Bug 162: After a start from images, a late ack in a group that had been left skipped new messages

**Found by.** A model that fuzzed the client libraries through restores.

**How it showed.** A subscription read and acknowledged 1 to 6, and its peer left. All nodes, its own too, started from images that ended at 2, without `cluster recover`. The application called `ack` with 6 again.
It got neither the new messages 3 to 6 nor a gap. If those did not exist yet, `close` reported a refused ack.

**Cause.** As in [153](bug-153-restore-repeats-messages-after-leave.md), `left_confirmed` had dropped the group's progress. The ack therefore became a request, which names no history.

**Fix.** The final ack of 153 includes the highest sequence that was read. An `ack` up to it is not sent, because the final ack stands for it.

**Cost.** After such a start, that client's `ack` of a reused sequence which it has read only in a page has no effect either, as in a group that it has not left. Those messages stay owed.

**Test.** That of 153.
