# Bug 212: A key of 0.1.0 matched every payload

**Found by.** A model that tested the known limitations.

**How it showed.** After the upgrade, another payload under an old idempotency key was acknowledged with the old sequence, and dropped.

**Cause.** Release 0.1.0 stored only the sequence with a key, and the conversion added no digest.

**Fix.** The conversion computes the digest if a member is still owed the message. Otherwise the payload no longer exists, so nothing can tell a retry from
another send, and the key matches every payload until it expires, as under 0.1.0.

**Cost.** The conversion holds 16 bytes per retained message of one shard. No format changes.

**Test.** `idempotency_key_of_a_retained_message_has_its_digest` in crates/shard.

**Why the rest stays.** A second model checked both halves.

- Without the payload, a retry and another send under its key look the same. The only other true answer is `unknown` for both. A program that follows the manual of 0.1.0 would then retry until the key expires, and have its
  send saved twice, so the ack stays. It is wrong only for a program that uses one key for two messages.
- A message whose members have all left may be of a deleted group, whose name anyone can take. "X creates, a send, the member leaves" and "Y creates, a send, Y deletes, X creates" give the same checkpoint
  of 0.1.0: it has only the last admins, a deletion closes a membership as a leave does, and a name gets a tombstone only once it owes nothing. Trusting X would let it read and purge Y's messages. The log after
  the checkpoint could tell, but differs among the replicas, which must convert to the same state. So `find_possible_deletion` assumes a deletion. Bug 527 ended its other effect, the refusal of a true retry.
