# 335: one slow disk delayed every send

**Found by** a model that checked its record of clients' requests. With syncs of 0.7 s on one of three or four hosts, or of five with one down, the median send took 1.1 s instead of 12 ms, and status was healthy.

**Cause.** A slow host lost its replicas only to a substitute. Without one, the write quorum was every member, and a member left only after 1.5 s without any progress.

**Fix.** A replica that harms the commits is treated as failed until it has proven healthy (`crates/replication/src/primary/suspension.rs`). This also fixes 336 and 337.

- The primary *suspends* a follower that stalls, whose writes fail, or whose slow samples add up to 1.5 s. A sample is slow if, less the site's round trip, it exceeds twice the latency of the fastest replicas that the floor allows, plus 100 ms. So distance and a busy cluster suspend nobody.
- A suspended follower is left out of the configuration only if the write quorum would wait for it. It stays if the floor needs it, if no other member is complete, or while another peer drains. Five healthy hosts choose their members as before. It is not the preferred successor.
- It still receives the log, which measures it. An idle shard appends an empty entry every 0.5 to 5 s for that, and also after a slow sync of its own, so a slow primary is now found under light load.
- The suspension ends after 1 s without a symptom. That time doubles with each suspension, up to 32 s.

The commit rule and the floor are unchanged.

**What failed.** The first version excluded the slow replica again as soon as a draining peer had stopped being a storage peer. The drain then never ended, because it counts the complete members to the last.

**Cost.**

- The shard has one replica less in its write quorum, as after a failure, and counts as under-replicated. That also holds for a slow link inside a site, and for a link that cannot carry the log.
- If another host then fails, the commits wait until the suspended replica has caught up.
- A replica that has stalled rejoins a quorum of all members at least 1 s later than before.
- A new primary knows no suspension, so sends are slow for a few seconds after a failover, and during a drain.

**Test.** `testing/sim/tests/scripted/slow_disks.rs`. With real processes on four hosts, the median send takes 20 ms (measured, one run).

**Packet loss.** With 50% loss to and from the controllers' leader of four hosts, 17% of the sends failed before this fix, and 3.5% after it (measured, four runs of 2,880 sends each; the worst had 23% and 5.5%).
Most of the remaining failures come in the first 40 s. The lossy host stays the leader, which probably slows each handover and activation. Moving that role was not tried.
