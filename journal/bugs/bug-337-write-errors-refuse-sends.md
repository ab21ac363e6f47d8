# 337: intermittent write errors on one host refused all sends

**Found by** a model that checked its record of clients' requests. With 40% of the writes and syncs of one of three or four hosts failing, over 90% of the sends were refused as `storage_full`.

**Cause.** A storage counts as full while it repeats a write, and a write quorum does not shrink for a full disk. The backup still made progress, so it never counted as stalled.

**Fix.** A backup reports whether the error is something other than a lack of space. It then counts as failed: its space limits the shard only if the floor needs it, and it is suspended as in `bug-335-slow-backup-delays-sends.md`.

**Cost.** One flag in an ack. A primary on the failing disk still refuses sends until it has handed over: 10 of 1,920 sends in one run with real processes on three hosts. It also blocked the drains of other hosts (`bug-353-write-errors-block-drain.md`).

**Test.** `backup_whose_writes_fail_causes_no_refusal` in `testing/sim/tests/scripted/slow_disks.rs`, and `failed_log_write_or_sync_is_not_durable_until_a_retry_succeeds` in `crates/storage/src/file/tests/faults.rs`.
