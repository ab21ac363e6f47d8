# 801: After a partition, healthy members stayed marked down

**Who found it.** A model, testing the overlay under partitions on real processes.

**How it showed.** A site with 300 of 365 peers was cut off for 15 s. Over half of its members lacked a message 90 s later, and reported ready.

**Cause.** An idle peer pinged only two ring neighbors, both inside the site. It noticed no partition, and a peer that is marked down gets no deltas.

**Fix.** In each ring round without a reply or a batch of deltas, a peer also pings its *anchor*: a primary that its index selects, or a controller.
Silence, or a pong without a quorum, starts the reachability check, and the pong's directory version reveals the mark. An anchor's silence is not
reported as a suspicion, because one busy primary would otherwise be reported by all its 150 peers.

The steady pings kept links open that used to be evicted. A link's shortest round trip then outlived a change of the route, so all loss counted as
congestion, and `loss_over_a_long_distance_does_not_overload_a_busy_shard` collapsed in 8 of 8 seeds. The minimum is now measured again after 2 s without a delivery.

**Cost.** An idle peer sends three pings per round instead of two: 43,900 against 29,600 in 370 s of 100 peers (simulated). A cluster with churn has deltas, and so no anchor pings. A pong has one more field.

**Test.** `idle_members_that_fill_most_of_the_ring_notice_a_partition_and_its_end` in `testing/sim/tests/scripted/partitions.rs`. Without the fix, 177 of 199 members stay ready.
