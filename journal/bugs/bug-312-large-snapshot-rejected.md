# Every snapshot was rejected if the changing records exceeded 128 MiB

**Found by** a model that tested the storage, with three busy compact groups at their key limit in one shard. The new replica rejected every snapshot as malformed.

**Cause.** The records that were encoded at once formed one run, which the receiver buffers whole and limits to 128 MiB.

**Fix.** They are divided into runs at the boundaries of records, so the limit applies to one record.

**Cost.** None.

**Test.** `changing_records_may_exceed_the_buffer_of_the_receiver` in `crates/replication/src/snapshot/tests.rs`.
