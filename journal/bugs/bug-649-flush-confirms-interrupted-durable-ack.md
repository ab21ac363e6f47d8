# Bug 649: The second `flush_acks` confirmed an `ack_durably` that a readmission had interrupted

**Found by.** A model that tested the latest fixes of the embedded API.

**How it showed.** The call ended as unknown when the machine's address changed. The first flush failed, the second and `shutdown` succeeded, and the messages came again.
Unit tests showed the same for plain acks that the command queue (64 MiB) or the limit before an admission (262,144) had dropped.

**Cause.** The fix of [646](bug-646-second-flush-confirms-lost-acks.md) passed on only the acks of the inbox, which learns of a request with its result. Dropped acks set a flag that one flush cleared.

**Fix.** A request records the history in which the peer knows its sequence, and is passed to the next peer with it. A request without such a history, and a dropped plain ack, count as
refused: each flush fails until another ack covers them.

**Cost.** One history ID per pending ack request. Each flush fails for good once over 262,144 different acks await their repetition. If an embedded application uses `ack_durably`, the
interrupted requests without a history of its node's other clients count as its own.

**Limit.** An unsaved ack of `long_absence` is still reported by one flush only, and the event comes again. As in the libraries, it is not repeated, because it could confirm a later notice.

**Test.** `local_flush_saves_an_ack_request_that_a_restart_has_interrupted` and both `local_flushes_fail_until_*` in crates/connection; `dropped_ack_counts_as_unapplied_until_a_flush_has_failed` in crates/node.
