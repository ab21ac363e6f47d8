# 812: A primary that only some peers reached kept its stopped shards

**Who found it.** A model, testing replication on real processes.

**How it showed.** A primary had a link only to one relay, which had none to the controllers' leader. Its shards stayed stopped, although four connected storage nodes could have served them.

**Cause.** Only a primary that is marked down was replaced, and the answer to one witness keeps a peer live. A detour had one relay (until [823](bug-823-primary-behind-one-backup.md)), so a live primary may reach neither the leader nor its backups.

**Fix.** When a suspected primary turns out to be alive, or reports no progress, the leader and its backups probe it themselves (`leader/connectivity.rs`). If it does not answer the leader,
or too few backups for a configuration, for 32 probes, its shards get another primary. It stays a member and a relay.

Forwarding its reports through other controllers was rejected: that does not help a primary that reaches the leader and no backup.

**Cost.** One probe by the leader and by each backup per refuted suspicion of a primary, and none while the leader has many investigations. Such a failover takes over 5 s.

**Test.** `live_primary_without_a_path_to_the_leader_or_to_its_backups_is_replaced` in `testing/sim/tests/scripted/partitions.rs`.
