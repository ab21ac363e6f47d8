# Bug 830: A rotation did not lock out an admitted holder of the old secret

**Found by.** A model that read the transport's assumptions. It takes modified code, so it was shown in a test, not on real processes.

**How it showed.** A peer without the new secret copied the token from a packet that it received, and its own packets were accepted again.

**Cause.** Only the token shows the secret on an admitted link, and it was equal in both directions (see [secret-rotation.md](../secret-rotation.md)).

**Fix.** The token covers the sender and the receiver in that order. No other process ever sends the one that the locked-out peer needs.
That peer can still decrypt what is sent to it, until it is marked down.

**Other options.** Two halves of one token would keep the record's size, but 32 bits can be guessed.

**Cost.** 8 bytes and one more HMAC per admitted neighbor, and nothing per packet. The size bound of a neighbor's record went from 152 to 160 bytes.

**Test.** `token_of_a_received_packet_does_not_replace_a_withdrawn_secret` in crates/transport.
