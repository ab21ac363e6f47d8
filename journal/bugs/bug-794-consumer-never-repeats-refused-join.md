# Bug 794: The SQLite consumer never repeated a join that a full disk had refused

**Found by.** A model that tested the latest fixes of the examples.

**How it showed.** It kept running without a membership, and missed the deposits that were saved after a purge.

**Cause.** It gave up after `storage_full`, because a retry would have kept it from the backlog that fills the disk.

**Fix.** That of [792](bug-792-unavailable-shard-blocks-consumer.md): no deposit waits for a join, so each is retried.

**Cost.** As for 792.

**Test.** `test_consumer_applies_deposits_while_it_retries_a_join[storage_full]` in examples.
