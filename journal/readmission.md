# Readmitting many peers at once

## Problem

With the [first fixes of 1001](recovery-traffic.md), a tenth of the fleet still needed 52 s to acknowledge 90% after a restart of all nodes. After a restart of 30%, it acknowledged 51% for 10 s and 70% for 25 s more (measured, one run).

`listcast-sim fleet recovery` repeats these faults on hosts whose processes share their cores. Counts of its messages by kind, and the fleet's logs, showed five causes.

1. **An admission took three requests and two commits.** The first was answered with a download from peers that were as far behind, and the second with the predecessor's incarnation.
2. **Admitted peers did not get the directory.** The multicast's relays had ended, the leader referred nearly everybody, and each further source cost a handshake and was usually behind too.
3. **The leader dropped hellos at random**, those of replicas too, and derived each pair key twice when handshakes overlapped.
4. **Ready peers reported and checked the predecessors of the others**, each with a fresh burst of reports.
5. **The 30% included a majority of the voters.** A new generation may be a restore, so every surviving member asked for the status of all its groups at once. In the simulation, 1,677 survivors sent 58,000 frames of fetches in one second.

## Design

The first three changes apply from 256 peers on.

- A restarted peer names the incarnation of its stored directory, and its first repetitions ask one controller each. After a recovery, the leader asks it for no download. That leaves one request.
- A peer that has had no download, or whose first four sources have failed, and that the leader refers, asks its parent in a tree of four children per peer, in which each host is a subtree. The request names the needed version, which the parent fetches in turn. It keeps only that number, and the child polls. The field is optional, and an older release answers as before.
- A new version of the directory ends a reachability check. The roll call slows to 320 pings a second while peers return.
- Hellos wait in a queue for up to 3 s. A batch of datagrams is followed by 16 to 64 of them, controllers and replicas first. Pair keys are kept until the last step.
- A new process starts without a burst of suspicions.
- After a recovery, a group in which everything is acknowledged is verified at the pace of a restarted member. Any news of it ends the wait. Peers start with different primaries.
- The clients repeat `hello` after an eighth of the time so far, between 50 ms and 1 s.

## Results

The changes were measured together, **not one by one**. The simulator has no client library, so the last change has no figure.

Simulated, with a restart of all peers. The figure is the time from the first start until 99.9% of each second's offered sends are acknowledged. Every delivery was checked. Only the first row has the correction under "What failed".

| `fleet recovery --fault-seconds 1` with | Before, s | After, s |
|---|---|---|
| `--peers 2400 --groups 12000 --rate 2000 --cores 1 --core-divisor 8 --peers-per-shard 48`, seeds 1 to 3 | 15, 17, 17 | 11, 12, 12 |
| `--peers 15000 --groups 30000 --rate 5000 --peers-per-shard 300 --start-seconds 5` | Not run | 12, under one leader |

With the first row's fleet, a restart of 30% that spared the controllers' majority took 3 s before and after. With 24,000 groups, 4,000 sends/s and a divisor of 4, one that killed the majority took 7 s before and 4 s after (one run each).

In an outage of all roles, a peer sends fewer than 20 datagrams a second, with 8 shards and with 32 (a test, with 800 peers). A run with 150,000 peers was too slow to finish its set-up.

**On a tenth of the fleet** with slower machines and no LTO, one run each, 47% of the sends were acknowledged in the 35 s after a restart of all nodes and 55% afterwards, against 12% and 32% before. That run had neither correction under "What failed", had other changes too, and followed other faults. In it, a restart of 30% left 29 to 44%, and 96 deliveries were missing 40 s after the load. The targets are far away.

**Real nodes on one machine showed no gain.** With 600 nodes on three cores, and a load average of 150 to 430 on the machine, the time from the start until sends flowed without failures was 12 s, 14 s, and twice over 20 s before. It was 15 s and 21 s with the first form of the queue, and 12 s and over 26 s with the last. These are read from the timelines, to about 2 s. Under that load, the runs compare nothing.

## What failed

- **Deferring hellos while a backlog is shed**, as the leader had done. With real nodes, the ready peers kept it shedding for 27 s, in which it admitted almost nobody, and marked waiting peers down. The hellos now keep a share of each batch.
- **The tree after every referral.** In a cold start of the tenth, the p90 from admission to readiness rose from 0.1 to 0.46 s, and the start from 17 s to 24 and 28 s (measured). The simulator did not show that. A peer that has just downloaded the directory now follows the referral first, which has not run on a fleet.
- **A model of fair scheduling in the simulator.** It delayed a long iteration by the number of waiting processes, and left cores idle. It showed 25 s before and 14 s after the first changes for 1,440 peers, which overstates the gain.
- **Admission through a neighbor** was rejected on paper. The leader would have to trust the neighbor's word that a process is running.
- **Skipping the verification after a recovery that a voter has survived** needs a mark in the directory, and was not built.

## What stands in the way

- What fills a starved leader's socket was not traced. Suspicions add up to 500 a second at any size, and checks still ping the leader.
- The tree's polls reach 5 requests per peer and second while admissions run.
- The leader still accepts 4,000 handshakes a second, so 150,000 peers need 38 s. No cold start of that size and no busy disk has run with these changes.
