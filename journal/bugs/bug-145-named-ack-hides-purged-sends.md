# Bug 145: After a recovery, an ack call behind a named position hid purged sends

**Found by.** A model that tested the fix of bug 138.

**How it showed.** Sends from before `cluster recover` were purged after it. An ack with an `id` of a lost history was saved, and the gap omitted them.

**Cause.** A regression of [138's fix](bug-138-durable-ack-spans-restore.md), which left the check to the shard. Only the member allows for a [fork within a gap](bug-127-cursor-hides-gap-of-expired-sends.md).

**Fix.** That part is undone.

**Cost.** An `ack_durably` that spans a restore and its recovery ended as unknown at its timeout again, until the libraries repeated it.

**Test.** `ack_call_after_a_recovery_waits_for_the_check_of_a_named_position` in crates/member.
