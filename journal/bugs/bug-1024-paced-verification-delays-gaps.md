# 1024: The paced verification delays gaps and refusals of cursors

- **Found by** a tester (a model), with real nodes, as a regression of the last fix of 1001. With a round trip of 100 ms, 24 peers and 8 shards, the last `acknowledged` gap took 17.8 s instead of 0.1 s.
- **Cause:** The pace followed the latency of the fetches, which takes a distance or a commit for a lack of CPU time.
- **Fix:** It follows the transport's round trip to the primary's site, less one and a half times the shortest one. That omits the commit, so the factor is 16 instead of 8.
- **Cost:** 64 bytes per node. Where hosts have queues, a member that restarts alone is still paced, by up to 4 s for each primary.
- **Test:** tests/catch_up/test_verification_delays.py.
