# Recovering from the loss of a site

All figures are simulated. They are from `listcast-scale churn --peers 20000 --sites 3 --groups 2000 --rate 300
--phase-seconds 4 --percentages 0,2` unless they say otherwise.

**Problem.** The goal was to cut the leader's 1.4 cores at 150,000 peers. A smaller run for the profile showed something
worse: at 20,000 peers the shards were back after 42 s, and 2.4% of the sends failed.

| change | every shard serves | sends acknowledged |
|---|---|---|
| Start | 42.2 s | 97.6% |
| Shards balanced over hosts and sites | 34.0 s | 98.1% |
| The leader sweeps the site | 14.0 s | 92.2% of a shorter period |
| A new leader repeats the unspread deltas | 5.8 s | 100% |

The scenario used to wait until all peers were marked down before it asked about shards. In the last two rows that took 6.3
and 4.6 s. The last row also has the unacknowledged last hop of [directory-spreading.md](directory-spreading.md).

- **The sweep.** Peers were marked down at about 800 a second, close to the survivors' budget of one report in 20 s each.
  Now each verdict in a site with widespread failures opens eight investigations there, primaries first. A sweep per host was
  rejected on paper, because it would send probes to a machine that is only starved.
- **The gap.** The counters showed batches delivered to every peer and almost no delta applied, for six seconds. The dead
  leader had held back its last deltas, so every later batch had a gap that only the controllers could fill. It needs churn
  just before the loss: without, the sweep alone gave 5.6 s. The earlier full-size run had none.

## The leader's CPU

**It was not cut.** At 150,000 peers the shards serve after 6.3 s instead of 13.7 s, but the leader still uses 143% of a
core for 13 s. The profile is flat except for X25519: 90,000 survivors each cost a key agreement when they report.

| option | outcome |
|---|---|
| A busy leader does not follow the ring into another site | Built. At 10,000 peers, 31% fewer requests, and 21.9% to 19.3% of a core in one pair of runs |
| Survivors hold their reports while the directory shows a mass failure | Not built. It would slow the loss of a rack, which starts no sweep |
| Reports go through collectors | Not built. It adds a hop to every ordinary detection |

At a cold start, the signature check and the key agreement of each joiner are about 40% of the leader's time, and the rest is
flat. Followers could take the handshake and forward the request, but the founder is usually a seed and would get it anyway.
The leader uses 66% of a core at 2,500 admissions a second over three sites.

## A suspected regression

In run B of journal/release-0.1.0/scale.md, every shard served after 6.3 s in the figures recorded at `0c58ca7`, and after 9.1 s at `9a4a055`. The former and
`76316de`, which follows the latter, were then compared with
`churn --peers N --sites 3 --groups 1000 --rate 200 --phase-seconds 2 --percentages 2`.

| peers | seeds | every shard serves at `0c58ca7`, s | at `76316de`, s |
|---|---|---|---|
| 30,000 | 1 to 4 | 5.69, 4.35, 5.56, 5.73 | 5.81, 4.35, 5.44, 5.98 |
| 150,000 | 1 | 9.77 | 9.77 |
| 150,000 | 2 | 9.28 | stopped for lack of memory |

**These runs show no regression.** The commits differ by at most 0.25 s, and the seeds by 1.6 s. The old commit takes over 9 s at full
size too, so 6.3 s was probably a favourable run. B itself, which has 50 times the traffic, was not repeated.

At 150,000 peers, seed 1 reports one survivor as marked down at both commits. A log at `76316de` showed that it is no false verdict: the
peer was draining when the site was lost, and the scenario counts its next process while that waits for admission.

## A start that collapses

`growth --peers 150000 --sites 3 --start-seconds 30 --offer-directory --skip-restart` reached 102,000 peers in 26 s. Then the
leader dropped 150,000 datagrams a second and admitted 100 peers a second, until the run was stopped at 61 s. What first
stalled it is not known. Why it stays stalled is arithmetic: a waiting joiner repeats its hello every 400 ms and its request
every 2 s, about 1 kB/s, so 12,000 of them fill 100 Mbit/s. A backoff that keeps growing would end it, and was not built. At
half the rate nothing is dropped.

## The restart of a whole fleet

It takes 30 s at 20,000 peers, the largest run. At 10,000 it now takes 19.5 s instead of 15 s, with the same command. The
change that costs this was not isolated: the longer wait before a missed batch is fetched is the likeliest.
