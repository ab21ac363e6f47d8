# Bug 610: Embedded `shutdown` succeeded although acks were lost

**Found by.** A model that followed the other tests' leads.

**How it showed.** It returned `Ok` after the command queue had dropped 180,569 acks, and after a removal of the peer during the stop.

**Cause.** Only one of the event loop's exits looked at the acks, and only at the peer's.

**Fix.** After any exit but an abort, the supervisor fails with `UnsavedAcks` if an ack is still queued, or was dropped, refused or discarded without a flush that reported it.

**Cost.** `shutdown` also fails for an invalid ack that no flush has reported.

**Test.** `shutdown_reports_an_ack_error_unless_a_flush_has` in crates/node/tests/cluster.rs, and `dropped_ack_counts_as_unapplied_until_a_flush_has_failed` in crates/node/src/inbox.rs.
