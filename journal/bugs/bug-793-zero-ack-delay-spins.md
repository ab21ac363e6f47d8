# Bug 793: With `ack_delay` 0, the Rust client's `recv` spun while its node was down

**Found by.** A model that tested the latest fixes of the client libraries.

**How it showed.** In an outage of 8 s, it used 7.7 s of CPU and returned none of its 35 buffered messages.

**Cause.** Since the fix of [785](bug-785-blocking-handlers-delay-acks.md), `recv` yielded as long as acks were overdue. Without a connection they stay so.

**Fix.** It yields for acks at most once per returned event.

**Cost.** None.

**Test.** `buffered_event_is_returned_during_an_outage_with_zero_ack_delay` in crates/client.
