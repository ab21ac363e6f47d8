# Bug 252: A storage node's backoff exceeded the wait of a forced recovery

**Found by.** A model, by reading the fix of [bug 246](bug-246-recovery-gives-up-running-nodes.md). A unit test confirmed the backoff. No loss was shown on real processes.

**Cause.** From 256 peers on, a node repeated its request for admission only every 30 s while a redirect named a silent leader. `cluster recover --accept-data-loss` gives a peer up after 6 or 15 s.

**Fix.** For a storage node, that limit is 200 µs per peer of the directory, and at least 2 s.

**Cost.** An overloaded leader gets up to 5,000 requests per second from storage nodes, as it did with 150,000 peers.
By calculation, the backoff can still exceed the wait above 60,000 peers, or above 24,000 if fewer than 256 are live. The manual has the operator make sure that the awaited peers are stopped.

**Test.** `storage_peer_repeats_its_admission_to_a_silent_leader_before_a_recovery_gives_it_up` in crates/cluster.
