# Bug 772: A restart repeated a `left` that a closing worker had acknowledged

**Found by.** A model that tested the client libraries and commands.

**How it showed.** A worker read a message and the `left` behind it. The node restarted before the message's ack, and another worker got the `left`.

**Cause.** The ack of an event behind an unacknowledged message exists only in the node's memory, and the libraries forgot it after a flush.

**Fix.** Each ack of a library repeats the group's last acknowledged event ID. That also covers a crash, which the handover record would not.

**Test.** `test_ack_of_a_left_behind_a_running_handler_outlasts_a_restart` in sdk/conformance.
