# 1125: A failover of three replicas waited for a snapshot

- **Found by** the benchmark of [an old shard](../old-shard.md#figures), whose sends waited for 16 and 32 s. A tester (a model) reproduced such a wait without load. With `--replicas=3 --write-quorum=2` on four storage hosts, 38 MB of state and links of 50 Mbit/s, sends waited 7.4 s after the primary was killed, and 8.1 s with 0.5.0. With three hosts, or the default replication on four or six, they waited 0.4 to 0.5 s.
- **Cause:** From four hosts on, no configuration had fewer than three members, so that a restart would not block while one is absent. A restart needs N − W + 2 logs, so that holds only for a write quorum of three or more. With two, it needs all three.
- **Fix:** That floor applies only to a write quorum of three or more. The two survivors then are the configuration. They recover in every case in which the three would: those need two processes that have not restarted, of which one is a survivor, or all three logs.
- **Rejected:** Activating the new epoch with the absent member. Its log does not descend from the new start, so it never counts, and a restart of a survivor would block the shard. Keeping the old start needs another field and another rule for forks.
- **Cost:** None. With `--replicas 3` and the default write quorum of 3, a failure still waits for a copy, because a write needs three disks. The reference of `init` says so.
- **Test:** `test_failover_of_three_replicas_on_four_hosts_waits_for_no_snapshot` in tests/availability/test_failover_time.py.
