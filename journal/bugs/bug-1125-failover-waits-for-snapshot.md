# 1125: A failover of three replicas waits for a snapshot (open)

- **Found by** the benchmark of [an old shard](../old-shard.md#figures), whose sends waited for 16 and 32 s. A tester (a model) reproduced such a wait without load. With `--replicas=3 --write-quorum=2` on four storage hosts, 38 MB of state and links of 50 Mbit/s, sends waited 7.4 s after the primary was killed, and 8.1 s with 0.5.0. With three hosts, or the default replication on four or six, they waited 0.4 to 0.5 s.
- **Cause:** `get_replica_floor` is 3 from four hosts on, and `propose_configuration` activates no epoch with fewer ready members. So the new primary serves only once the fourth host has a snapshot. The loss of a follower keeps the old configuration, and stalls nothing. By the code, a handover while a follower is down waits too, which would explain the benchmark.
- **Why it is open:** No fix was built. The new primary could activate its epoch with the old members, including the absent one. That changes the rules of reconfiguration, and needs long simulations.
- **Test:** `test_failover_of_three_replicas_on_four_hosts_waits_for_no_snapshot` in tests/availability/test_failover_time.py, expected to fail.
