# 1004: A busy shard's new primary stays overloaded

- **Found by** [the run of the full fleet](../fleet-time.md).
- **Cause:** In simulation, its key agreements with tens of thousands of peers saturate it. It is then taken for a slow host, and replaced by another backup without keys.
- **Fix:** [Backups agree the keys ahead](../successor-keys.md), and key agreements count as a primary's own load. **Open** for a successor that has not been a backup for a few minutes.
- **Test:** `successor_of_a_busy_shard_has_the_keys_of_its_members` in testing/sim/tests/fleet.rs, and `key_agreements_of_a_new_primary_count_as_its_own_load`. The open part needs more peers than one machine can run as processes.
- **Cost:** Up to one key agreement per send until the backups have the keys, and their memory.
