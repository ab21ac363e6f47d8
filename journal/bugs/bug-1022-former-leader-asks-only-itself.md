# 1022: A killed leader of the controllers is never admitted again

- **Found by** a tester (a model), with real nodes, as a regression of the fix of 1001. It needs 256 peers in the directory.
- **Cause:** Its own controller's redirect counted as an answer, so each request had one recipient: the stored leader, which was itself.
- **Fix:** Only another controller's redirect counts. After one without a leader, the peer asks random controllers.
- **Test:** `redirect_without_a_reachable_leader_keeps_no_peer_from_asking_others` in crates/cluster. The tester's script passed 3 of 3 runs; without the fix it fails only in some.
