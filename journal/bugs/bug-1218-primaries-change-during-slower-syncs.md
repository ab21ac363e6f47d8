# 1218: With syncs of 2.6 s on all disks, primaries changed and sends fail (partly open)

- **Found by** a tester (a model), with real nodes. Release 0.5.0 has it too.
- **How it showed:** The shards changed their primaries seven times in 40 s, and 40 to 56% of the sends got `unavailable`. With 1.7 s, neither happened.
- **Cause:** An entry that just misses a sync of another shard waits for two. After 4 s without progress, the primary reported a follower as stalled, and the controllers moved that host's roles.
- **Fix:** That timeout is at least three times the primary's own sync, up to [12 s](bug-1220-common-hang-delays-replacements.md). No primary changed in nine runs, and 0 to 10% of the sends failed (measured).
- **Wrong guess:** The primary's own stall deadline, which the tester had suspected, needed no change.
- **Cost:** While the primary's syncs take over 1.3 s, a follower with a hung disk is replaced later.
- **Still open,** by reading: A primary rejects calls once its outputs have waited for 2 s without a commit. The caller's probe and its repeated call then need one commit of 5.2 s each. Not attempted, because that timeout also decides how soon a shard without a quorum refuses calls.
- **Tests:** tests/availability/test_equally_slow_syncs.py, of which one is an expected failure. No simulation with 4 shards and syncs of 2.6 to 4.5 s showed the bug. Its slow disks also delay the controllers, which may be the reason.
