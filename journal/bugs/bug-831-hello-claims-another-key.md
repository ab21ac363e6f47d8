# Bug 831: A hello could claim another process's exchange key

**Found by.** A model that read the transport's assumptions, and the model that fixed it. Both cases were shown in tests, not on real processes.

**How it showed.** A holder of the secret signed another process's exchange key. The receiver then moved that process's link to the forger's
address, or created it under the forger's name. And an outsider completed a handshake between two nodes with one old hello, by passing each answer on.

**Cause.** The signature covers only the exchange key, so nothing tied a hello to the key's owner. A step 1 was answered even if its echo had expired.

**Fix.** An answer carries a MAC under the pair key, without which no handshake completes. A step 1 with an expired echo is answered only for the
process that is known at its source address.

**What remains.** Whoever forwards the hellos of a current handshake becomes the link's path, as a NAT does, and can drop its datagrams.

**Cost.** The responder's key agreement moves to step 0, so a replayed hello can cause one. The last result is kept, so only overlapping
handshakes take two. Cookies have 12 bytes instead of 16, which keeps the hello's size.

**Test.** `hello_cannot_claim_the_exchange_key_of_another_process` and `expired_hello_starts_no_handshake_through_an_outsider` in crates/transport.
