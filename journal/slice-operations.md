# Operations on the slice

## Questions

Home sites, the online backup and the handovers of a rolling upgrade had run only on one machine. On separate machines under load:

1. Does a site's loss and return lose or fail the sends of other sites, and do the primaries return?
2. Does a restart of every node in turn fail a send?
3. Does a backup to S3 under load restore whole?

Unless it says otherwise, each answer is measured in one run on 12 machines of 4 cores, without link-time optimization. The first two had the slice's 3,000 nodes and 10,000 sends/s.

## A lost site

Three sites were 30, 60 and 80 ms apart, and every group was in the namespace of its members' site. One site was cut off for 25 s.

All 14 million deliveries were right. The two other sites had 60 failed sends, and the lost one's own sends failed until a second after its return. The p99 over all sites was 94 ms before the loss,
221 ms from 7 to 27 s after the return, and 135 ms in the 20 s after that. The far site's nearest round trip is 60 ms, so a slice at its full load misses the target of 10 ms more.

## A rolling restart

`rolling-share=100%` stopped and started all 3,000 nodes within 100 s, in the order of their first start. The build stayed the same, because the benchmark's client cannot talk to a node of 0.4.0.

**It failed 0.38% of the sends, at a p99 of 2.8 s.** The controllers had 46 changes of their leader, and once lost their majority. All failures fell into that recovery.

The cause was that placement preferred the oldest idle process, as the least likely to leave. A rolling restart stops exactly that one next, and a second rollout of a StatefulSet has the same order as the first.
The controllers' model shows it only if the restarts follow that order exactly. The first two tests shuffled equally old processes by accident, and passed.

| Order among equal processes | Restarts that hit one of 7 voters | That hit one of 10 replicas |
|---|--:|--:|
| The oldest first | 115 | 147 |
| The oldest of a sample of 24, for voters only | 22 | 76 |
| **Pseudo-random** | 10 | 14 |

These are simulated, with 300 peers. The lowest index first was rejected on paper: it would prefer the peers that leave most often, since those are idle. Where old processes do live longer,
a random choice costs [two to four times as many replacements](segment-repair.md#long-lived-holders). Roles still collect on the long-lived ones, because they stay there.

A second run with the random order had 4 changes of the leader, and no recovery. **It still failed 1.3% of the sends**, nearly all as `overloaded`. Its machines were slower, with a p99 of 352 ms before
the restarts instead of 115, and two of them missed the start. So those two runs cannot be compared.

After [the fixes for moving roles](moving-roles.md), commit 95ccffee ran three times on 12 other machines, profile-guided and without large groups. **No send of the 3 million failed**, and every delivery was right.
The p99 was 115; 55; 557 ms during the restarts, and 113; 104; 434 before them. Each run had four changes of the leader.

## A backup

Each machine had a storage node and a member with 160 MB of unacknowledged messages, and sent another 2 MB/s during the backup. SeaweedFS ran on one of them.

A backup of 2.0 GiB took 36 s at the default rate, an incremental one of 0.8 GiB 15 s, and the restore in 12 parts 12 s. Eleven members then received exactly their messages.
**The twelfth did not within 120 s**, and its log was lost. A stalled fetch that was found at the same time fits, and is fixed in c3b423e3.

In a second run with that fix, all twelve did, within 52 s.

In both runs, seven of the twelve background loads were refused as `overloaded`. So were ten on the restored cluster without a backup. That load seems to exceed these machines, and the runs do not show what a backup costs.
