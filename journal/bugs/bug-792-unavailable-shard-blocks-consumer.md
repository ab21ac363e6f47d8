# Bug 792: One unavailable shard kept a restarted SQLite consumer from all its groups

**Found by.** A model that tested the latest fixes of the examples.

**How it showed.** It applied none of the 25 deposits that healthy shards saved during an outage of 40 s, and they expired.

**Cause.** Since the fix of [789](bug-789-consumer-never-joins-on-new-node.md), it subscribed only after every join had ended.

**Fix.** It subscribes first. Each join runs in a task of its own, and is retried until it succeeds. Only an invalid request ends the program.

**Cost.** One join per second for each group that is missing or closed. Each kind of refusal is printed once in a row.

**Test.** `test_consumer_applies_deposits_while_it_retries_a_join[unavailable]` in examples.
