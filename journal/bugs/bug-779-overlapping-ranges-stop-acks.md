# Bug 779: The TypeScript client stopped acknowledging after overlapping ranges

**Found by.** A model that tested the client libraries.

**How it showed.** A handler of an earlier subscription acknowledged message 2 of a compact group, after the next subscription had skipped the replaced 2 and 3. The cursor stayed at 2, and `close` succeeded.

**Cause.** The processed ranges were a map by their first sequence. One range overwrote another, and only an exactly adjacent one was merged.

**Fix.** They are a heap, as in the other two clients.

**Cost.** Logarithmic time for an ack that is out of order.

**Test.** `test_ack_message_continues_after_an_earlier_handler_has_marked_a_replaced_message` in sdk/conformance.
