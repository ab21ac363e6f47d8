# Bug 704: A shared worker lost acks at a reconnect, and `close` succeeded

**Found by.** A model that tested the clients, commands and examples.

**How it showed.** The cursors stayed 0 after acks up to 3.

**Cause.** The node refused an ack of a group that another worker held. The libraries forgot such an ack without an error, and dropped the messages as repeats when the group came back.

**Fix.** An ack is true whoever sends it, so the node applies it. The libraries no longer exempt any refusal: `close` reports each.

**Rejected.** Acknowledging the dropped repeats again. It leaves `close` unable to tell a lost ack from a stale one of a group that has moved.

**Cost.** The API no longer refuses an ack as `taken_over`.

**Test.** `test_acks_of_a_worker_are_saved_after_its_group_has_moved` in sdk/conformance.
