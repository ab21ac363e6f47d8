# Bug 638: The sends of a slow subscriber without credit did not start

**Found by.** A model that tested the fix of bug 636.

**How it showed.** A client handled one message per 150 ms and sent a result for each. After one send of another client to that group, 0 of 100 started, while its acks were saved.

**Cause.** The probe of bug 636 was queued behind megabytes of events.

**Fix.** A full receive window needs no probe: closing a socket with unread bytes resets it, so it retransmits nothing. An acknowledged ordinary write also counts as a probe.

**Cost.** One `getsockopt`. On a slow link with an open window, a probe still waits for the kernel's send queue.
The send's result would wait behind the same bytes, as docs/api.md says, and a send that a close drops meanwhile is unknown. So that delay breaks no promise (from the code, not run).

**Test.** `client_whose_receive_window_is_full_needs_no_probe` in crates/node, and `client_that_has_acknowledged_an_answer_since_the_last_change_gets_no_probe` in crates/connection.
