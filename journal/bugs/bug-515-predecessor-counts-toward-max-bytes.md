# Bug 515: A predecessor's messages counted toward the new group's `max_bytes`

**Found by.** A model that tested the features of groups.

**How it showed.** A successor with `max_bytes` 50,000 was refused after 600 bytes.

**Cause.** Its messages joined the predecessor's last span, whose bytes are divided by count.

**Fix.** A group's first message starts a span.

**Cost.** None.

**Test.** `messages_of_a_predecessor_change_nothing_about_max_bytes` in crates/shard.
