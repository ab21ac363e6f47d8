# Bug 506: One group's idempotency keys filled the quota for all groups

**Found by.** A model that tested the known bugs and caveats on real processes.

**How it showed.** After 231,000 keyed sends to a group that retained nothing, all groups were refused under a quota of 8 MiB. No list showed the
group, and neither a purge nor its deletion freed anything.

**Cause.** Only messages counted toward a group's share, and no group knew its keys.

**Fix.** Each key counts 40 bytes toward its name's share (see [bug 503](bug-503-key-expires-before-group-period.md) for the record). Lists show
`idempotency_key_bytes`, and `sort=backlog` includes them, also for a deleted group. The operator's purge drops the keys of a name's deleted groups.

**Other options.** A purge that drops the keys of a live group would let that group save a retry twice.

**Cost.** A group at its share is refused until its keys expire, or until it is deleted and purged. After that purge, a retry gets `group_not_found`,
or is a new send to a successor. A listed group has two more fields, which changes its binary encoding. Keys from before the upgrade are not counted.

**Test.** `keys_count_toward_the_share_of_their_name_and_the_operator_can_find_and_free_them` in crates/shard.
