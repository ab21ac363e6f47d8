# Bug 643: One ack for an unavailable shard made every other client's `close` fail

**Found by.** A model that tested the client libraries.

**How it showed.** After such an ack, each `listen --count 1` of a healthy group on that node took 10 s and exited with 4, although its own ack was saved.

**Cause.** A flush waits for the acks of the whole peer.

**Fix.** `flush_acks` may name up to 10,000 `groups`, and the libraries name those of their unconfirmed acks. A client with more still waits for the whole peer; its own groups are then on nearly every shard.

**Rejected.** Limiting every flush to its connection's acks: a program may flush on a new connection what it had sent on a broken one.

**Cost.** The names in that command.

**Test.** `flush_of_groups_waits_only_for_their_acks` in crates/connection; `test_close_does_not_wait_for_an_unsaved_ack_of_another_client` in sdk/conformance.
