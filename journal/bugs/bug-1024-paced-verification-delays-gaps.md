# 1024: The paced verification delays gaps and refusals of cursors

- **Found by** a tester (a model), with real nodes, as a regression of the last fix of 1001. With a round trip of 100 ms, 24 peers and 8 shards, the last `acknowledged` gap took 17.8 s instead of 0.1 s.
- **Cause:** The pace follows the latency, which takes a distance or a stall for a lack of CPU time. It also applies to a member that restarts alone.
- **Fix:** **Open.** The pacing stays, because without it a restart of all nodes collapses. It should follow the latency above the path's minimum.
- **Test:** An expected failure in tests/catch_up/test_verification_delays.py.
