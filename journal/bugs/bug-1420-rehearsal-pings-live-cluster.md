# 1420: A rehearsal sent datagrams to the live cluster

**Found by** a tester, a model, on real nodes.

**How it showed.** `listcast_transport_wrong_secret_datagrams_total` rose on every live node.

**Cause.** Each peer pings a random down peer, and a restore lists all of the original's as down.

**Fix.** A process from before the restored version is not pinged, because it has another secret.

**Test.** `test_rehearsal_sends_nothing_to_the_live_cluster_and_repeats_no_token_id` in tests/durability/test_rehearsed_restores.py.

**Cost.** None. A successor from copied disks still probes the peers that those list as live, until it has marked them down.
