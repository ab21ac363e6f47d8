# Bug 510: A conditional send was acknowledged as another sequence

**Found by.** A model that checked recorded histories.

**How it showed.** Two sends had one key and payload, and the `expected_sequence` 1 and 2. The second was acknowledged as 1.

**Cause.** `decide_send` compared only the payload and the compact key.

**Fix.** A send whose `expected_sequence` differs from its key's sequence is another request.

**Cost.** None.

**Test.** `key_is_no_retry_of_a_send_with_another_expected_sequence` in crates/shard.
