# Bug 514: Receipts reported nobody as pending after a name was created again

**Found by.** A model that followed up the leads of the other tests.

**How it showed.** A group that owed a message was deleted, purged and created again. The receipts of that message had `owed_count` 0.

**Cause.** The new group accepted its predecessor's sequences, but did not know its archived recipients.

**Fix.** A sequence below the group's first is refused. That also hides the predecessor's members from the new group.

**Cost.** Receipts of a deleted group cannot be read through its successor.

**Test.** `receipts_are_refused_for_a_message_of_a_predecessor` in crates/shard.
