# 1577: A removal that is repeated without the DUP flag erases a later value

- **Found by** a tester (a model), with real nodes and mqtt.js 5.14.1, as the rest of [1572](bug-1572-repetition-of-a-dropped-publication.md).
- **How it showed:** A client cleared a topic and set it, at QoS 1 with `idempotency-key`, and lost both PUBACKs. Its repetitions erased the value.
- **Cause:** At QoS 1, only a PUBLISH with DUP got the recorded refusal, and that client sets no DUP.
- **Fix:** A removal that has found no group gets that answer again, also without the flag. It has had its effect, so no application retries its key.
- **Test:** `test_keyed_removal_that_is_repeated_without_dup_keeps_a_later_value`.
- **Not covered:** Any other dropped or refused publication without the flag, which stays a part of 1572. It looks like an application's retry of its key, which a recorded refusal would block for the retention period.
