# What a directory of 150,000 costs each node

## Problem

The fleet has 75 processes a core, and each follows every change of the directory. It must start within 120 s, and churn must cost a
quarter of release 0.1.0's 83 cores and 760,000 datagrams a second. No real process of this version had followed a large, changing directory.

`directory_load` admits virtual peers through real handshakes, and lets each exit at once. The runs below add 147,000 or 150,000 at
1,500 a second, and then restart 50 a second. Virtual peers are down, so the leader places nothing on them and multicasts only to the real nodes.

## Results

Measured on 20 machines of 2 cores with 150 nodes each, one run per column. The first has the first four changes below, the second all.
There is no column from before them: that version admitted 350 peers a second, and its run was abandoned.

| | First run | Second run | Target |
|---|---|---|---|
| Growth: admissions a second, with the generator's machine saturated | about 1,150 | 1,110 | 1,250 |
| Growth: CPU of a node per admission | 4.1 µs | 3.7 µs | |
| The same for 150,000 and 75 processes a core (extrapolated) | 46 s | 41 s | 120 s for the whole start |
| CPU of a node at 50 restarts a second; without | 0.040%; 0.019% | 0.028%; 0.021% | 0.1% |
| CPU of the leader then | 0.19 cores | 0.09 | |
| Private MiB then: node, median and largest | 14.2; 17.0 | 14.4; **20.6** | 20 |
| Controller, median and largest | 23.5; **100** | 21.1; 49 | 64 |
| Largest node and controller during the growth | **27; 107** | **24; 91** | 20; 64 |
| 2% churn, scaled by 50 (extrapolated): cores | 44 | **25 to 27** | 21 |
| Datagrams a second | 670,000 | 160,000 | 190,000 |

About half of those cores follow the deltas. The other half starts 50 processes a second and repairs their shards.

On one loaded machine with 40 nodes, the leader did admit 1,500 a second, with 0.42 cores. Measured there, with all changes:

| | Node | Follower | Leader |
|---|---|---|---|
| Peak private MiB; a minute later | 16.7; 14.9 | 22.6; 21.3 | **128; 76** |
| Longest step of the data thread, in CPU ms: growth; churn | 14; 2.2 | 21; under 1.5 | 32; 5.2 |

A node writes 10.8 MB during the growth. A start with a download takes 66 to 82 ms of CPU, and serving one stalls for under 2 ms at a time. A restart takes
60 ms from a snapshot, and 110 to 160 ms from a file that holds the whole growth as deltas. With 150,000 *live* peers, the leader also spends 14 ms per batch on its list (`measure_costs`).

Simulated: 150,000 peers that start at once on three sites are all ready after 144 s under one leader, and 92% after 60 s. The rest wait out a backoff of 30 s.

Also simulated, by `listcast-sim fleet decommissions --peers 150000 --groups 300000 --rate 3000`: 500 peers are killed and decommissioned at 25 a second.
The directory lists at most 53 of them, and forgets the last after 0.22 s. The replicas end with exactly the remaining members, and all 60,605 sends are
acknowledged, with a p99 of 7.7 ms. That is a tenth of the reference's groups.

## Changes

| change | why | its own gain |
|---|---|---|
| Deltas travel as an ordinary list, split by hashes of host and index | Index ranges ignore hosts, and new relays every 5 s cost key agreements | One copy enters a machine instead of 300: 0.9 instead of 256 Mbit/s at 1,500 admissions a second (computed). The range route is deleted |
| Batches leave every 2 s, and one with a new primary or leader after 125 ms | A cold wake-up costs about as much as the changes that it brings | Half the wake-ups; senders waited up to 1 s for a primary (computed) |
| A count of live peers per 256 indexes | With most peers down, each admission scanned the table ten times: 80% of the leader's time, and nine lost majorities | 350 to 1,500 admissions a second (measured) |
| The file grows by appends, which are not synced above 1,024 peers, and each node has its own limit | Every node rewrote it at each growth by half, and later all in the same minute | 10.8 MB written, against about 27 (estimated) |
| Snapshots are fixed-size rows | | A start with a download: 130 to 100 ms (measured) |
| A restarted peer asks two sources for deltas before it takes a snapshot | A source that has just restarted has a short history | 3 of 3 restarts at 13.5 MiB, where 2 of 3 had 24.6 (measured) |
| Datagrams of 8 KiB between processes with one IP address, after a probe | The keys alone exceed one ordinary datagram a second | Most of 11,900 to 4,300 datagrams a second (measured). Offload had batched them, so it probably saves little CPU |
| Admissions and exits share a delta for 100 ms | Each was a Raft entry | 99 to 10 deltas a second, and 21% fewer bytes (measured). An admission takes up to 0.3 s longer |
| Fixed thresholds for glibc's allocator | They grew to fit a snapshot, and `malloc_trim` skips the top of a thread's heap | Controllers that joined by snapshot: 32 to 19 MiB, and their leader 60 to 32 (measured) |
| A process whose socket is backlogged defers new handshakes | The fixed limit of 4,000 a second assumes a whole core | Not measured. The leader still changed once in each run |

## Not solved

- **The leader's memory during a start.** Each joiner's link takes 1.7 kB for 40 s, and the table of neighbors keeps its peak size: 19 of 60 MB
  a minute later (heaptrack). Admitting through a neighbor on the joiner's host would remove the links and most of the leader's CPU time. It was not built.
- **The last cores of churn.** A longer interval would remove them. But a sender that lacks a member's arrival must fetch it first: 0.33% of the
  sends at 2 s (computed), and at 4 s that comes too near the p99.

## Wrong guesses

- That a quarter of the datagrams was [out of reach](idle-datagrams.md). That holds only with one peer a host, where nothing here lowers their number.
- That a slow disk made the first leader lose its majority. A profile showed the scan.
