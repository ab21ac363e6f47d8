# The keys of a successor

## Problem

A busy shard hears from tens of thousands of peers within seconds, and its new primary has a pair key with none of them. At 35 µs each on an idle core, and several times that on a busy host, the agreements saturate it.
It then looks like a slow host, and is replaced by another backup without keys. [The full fleet](slow-hosts.md#in-the-full-fleet) had three such successors.

The threat model needs pair keys: a holder of the cluster's secret must not call a shard in another peer's name.

## Options

| Option | Verdict |
|---|---|
| Slower verification of the reports | The reports already wait in a queue. In the first second, the simulated successor's time went to callers and fetchers, whose datagrams cannot be read without the key |
| Relays vouch for the reports | A relay could then acknowledge for any member. It does nothing for the callers either |
| The old primary hands over its keys | They belong to its process, and a dead primary hands over nothing |
| Eight agreements at once with AVX-512 IFMA | About 6 times faster (estimated), but only in batches, only on some CPUs, and it would be this project's own curve arithmetic. Not built |
| Backups agree the keys of the peers in the log's entries | It needs two lookups for every logged position, and misses the members of a copy that came as a snapshot. Not built |
| **Backups scan the members of their shards** | Chosen. No message changes, and members do nothing |

The scan advances with the log: after 32 entries it visits up to 128 groups and memberships, and agrees up to 8 keys. So an idle backup does nothing, and neither does a cluster that is still recovering.
A fixed rate of 500 keys a second would have taken 3.5% of a fleet's cores after each start (calculated).

A primary that makes over 1,000 agreements a second also reports its lateness as its own load, so it keeps its role unless every round trip takes 500 ms. Its successor would have to repeat them.

## Results

Simulated. The shard gets 2,600 sends a second from 30,000 peers, and hands over. Every process runs five times slower than on an idle core. Every delivery is checked, and no send fails in any row.

```sh
listcast-sim fleet new-primary --peers 30000 --hosts 100 --groups 600000 --rate 100000 --peers-per-shard 300 \
    --core-divisor 5 --warm-up-seconds 50 --seed 1
```

| Variant | p99 in second 1, ms | In second 2 | In second 4 | Further moves |
|---|---|---|---|---|
| 9b7fa520, seeds 1 to 3 | 1,755; 1,525; 1,539 | 1,175; 1,004; 903 | 287; 247; 231 | 2; 2; 2 |
| Key agreements count as own load, seed 1 | 1,437 | 715 | 259 | 0 |
| **Backups have had 50 s of traffic, seeds 1 to 3** | 84; 115; 108 | 56; 28; 49 | 55; 35; 58 | 1; 1; 1 |

The last row's build also has other changes to batching and flow control. Without those, seed 1 had 106, 55 and 68 ms.

Before the handover, the p99 is 6 ms. The second row's backups had only 4 s of traffic, so it shows the rule for the verdict nearly alone.

## Costs

On a tenth of the fleet, in its first minute of load, key agreements rose from 0.33 to 0.86 per send, and the nodes' CPU time from 1,302 to 1,347 µs per send (measured, one run each on the same machines, with other changes between them). The rest is calculated.

- Until the backups have the keys, four of them add one agreement per send, which is about 3.5% of the nodes' CPU time. That takes 45 s in the shard above, and 4 minutes in a shard with 500 sends a second and 30,000 members. Afterward only restarted members cost an agreement.
- A step delays a backup by up to 0.3 ms.
- A backup has a neighbor record for each member, as its primary has, and one incarnation per peer index.

## What stands in the way

- A replica that has just been added or restarted is a successor without keys, and so is every primary after a restart of all nodes. Balancing can give the role to such a replica, if the first successor shares its host with another primary.
- Senders that are members of none of the shard's groups are not in the scan.
- A successor with keys can still be replaced once for a lateness of about 20 ms, as any primary on a busy host can.
- The fleet's logs never confirmed this cause, and the gain is only simulated.
