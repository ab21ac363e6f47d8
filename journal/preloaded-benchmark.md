# The benchmark with a preloaded backlog

## Problem

Every benchmark ran on a young cluster, although churn makes most messages retained ([backlog-tier.md](backlog-tier.md)). `--absent-member` retained the load's messages for peer IDs without keys,
so nobody could receive them, and the check passed even if the whole backlog was lost.

## Design

| Question | Choice | Alternative, not built |
|---|---|---|
| How does the backlog get there? | Ordinary sends, with a window of 1,024 per machine | Writing the storage files would be faster, but would skip the splits and the sealing that the benchmark is about |
| Who is absent? | One peer per machine, with a real identity and no storage. Groups take the machines in turn | One per node, as before, would double the fleet's processes and its directory when they return |
| How is it checked? | The absent member's ledger records a join at sequence 1 for each of its groups. The existing audit then compares its digests with the senders' records | Comparing counts with `retained_message_count` would trust the system under test. The cluster's count decides only when the audit starts |
| Are the load's messages retained? | Always. `--absent-member` alone is the young cluster to compare with | Removing the member after the preload would change two things between the runs |

The preload's sends have a reserved phase index, so they are audited but in no histogram. A fleet's report stays `unfinished` until an audit has covered the absent members.
To show that the check can fail, a test runs the nodes with a retention period of 3 s, and expects gap notices and undelivered messages.

Limits: the online members receive the preload too, so it is no faster than the cluster's peak rate, and the driver keeps a record of each send. `--preload-payload-bytes 4096` needs a twelfth of the sends.
The backlog of a lost machine's absent member is not audited.

## First measurement

Measured **on a busy machine** (32 cores, load average 80 to 110), with a release build without LTO, when replicas still kept their sealed rows. Young and preloaded runs alternated.

```sh
common="--nodes 12 --groups 2000 --rate 1000 --warm-up 12s --duration 20s --churn 25% --downtime 5s --seal-size 8MiB"
listcast bench $common --absent-member
listcast bench $common --preload-backlog 200MB
```

Each run had one departure, a SIGKILL with a new peer as its replacement, and 8 shards throughout. Every check passed.

| Three runs each | Young | Preloaded |
|---|--:|--:|
| Preload of 609,959 messages, s | | 50.1; 42.8; 45.4 |
| Retained before; after the load, MB | 0; 11 | 220; 231 |
| Segments before the warm-up | 0 | 137; 137; 125 |
| Segments after the load | 0 | 335; 349; 353 |
| **Node CPU per delivery, µs** | 179; 190; 266 | 285; 330; 380 |
| The same in the warm-up, without churn | 163; 176; 247 | 242; 279; 284 |
| Datagrams per send | 12.8; 12.4; 13.7 | 18.4; 18.7; 21.1 |
| Delivery p99, ms | 58; 56; 40 | 98; 70; 51 |
| Acknowledged, % | 100; 100; 99.995 | 100; 100; 100 |
| Copied to new replicas, MB | 8; 10; 11 | 219; 277; 194 |
| Served by holders, MB | 0 | 305; 272; 327 |
| Catch-up, MB/s | 51; 60; 57 | 74; 57; 130 |

The pairs' ratios of CPU per delivery are 1.59, 1.74 and 1.43, against a target of 1.2. They are no steady-state figures, for two reasons:

- **Sealing was far behind the preload.** A third of it was sealed when the warm-up began, and the measured phase sealed 56 to 60 MB while its own sends added 7 MB.
  A measurement of the steady state needs a warm-up that lasts until `bytes sealed` is near the retained bytes.
- One of twelve hosts was replaced within 20 s. That repair and the sealing together moved over 500 MB, beside a small load.

The young runs alone differ by a factor of 1.5, so only the counts are reliable here.

## Site-local groups

`--site-local-groups` permutes only the peers of site `group % sites`, so a roster still takes constant time and no memory. With one site the rosters are unchanged.
The assignment is arithmetic so that a later benchmark of namespaces can derive a group's prefix from its number. Its cost is that site 0 has the busiest group.
