# 1821: A member on a hung disk fails its stop

- **Found by** a tester (a model), with real nodes. The fix of [522](bug-522-counter-reused-on-other-shard.md) had caused it.
- **How it showed:** After a client had used a session, SIGTERM ended the node with 1 after 9.5 s, instead of with 0 at once.
- **Cause:** The stop waited for the write of the session counters without a timeout, and before the clients' last results.
- **Fix:** The write runs beside the rest of the stop, which waits for it for at most 2 s at its end.
- **Test:** `test_stop_succeeds_although_the_write_of_the_counters_hangs` in tests/exactly_once/test_session_counters.py.
- **Cost:** On such a disk, the stop takes 2 s, and the counters are lost as in a crash.
