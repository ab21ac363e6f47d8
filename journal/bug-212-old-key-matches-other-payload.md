# Bug 212: A key of 0.1.0 matched every payload

**Found by.** A model that tested the known limitations.

**How it showed.** After the upgrade, another payload under an old idempotency key was acknowledged with the old sequence, and dropped.

**Cause.** Release 0.1.0 stored only the sequence with a key, and the conversion added no digest.

**Fix.** The conversion computes the digest if a member is still owed the message. Otherwise the payload no longer exists, so nothing can tell a retry from
another send, and the key matches every payload until it expires, as under 0.1.0.

**Cost.** The conversion holds 16 bytes per retained message of one shard. No format changes.

**Test.** `idempotency_key_of_a_retained_message_has_its_digest` in crates/shard.
