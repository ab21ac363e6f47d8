# The window of the busiest group

## Problem

256 nodes on 15 cores refused 0.5 to 7% of 80,000 to 100,000 sends/s, which 891d658 accepts at the same CPU time per send. The other groups' p99 stayed near 50 ms.
So the limit was [the window of one group](flow-control.md#design): the busiest has 9% of the sends, and its three senders were held at the minimum of 1 MB/s each.

A group could raise the latency to 1.25 times the *shortest* one. But [a busy machine pauses its nodes](wake-up-moderation.md), so the mean is several times the shortest, whatever that group does.

## Options

Measured on 32 otherwise idle cores, with profile-guided builds and every delivery checked. Semicolons separate alternating runs, and each block is from one machine.
A p99 is infinite if over 1% of the deliveries belong to refused sends.

```sh
listcast bench --nodes 256 --groups 20000 --replicas 3 --write-quorum 2 --node-cpus 0-14 --driver-cpus 15-19 \
  --phase rate=20000,duration=1s --phase rate=80000,duration=3s --phase rate=100000,duration=3s
```

| Variant | 80,000 sends/s: acknowledged, % | p99, ms | 100,000: acknowledged, % | p99, ms |
|---|---|---|---|---|
| Unchanged | 97.9; 98.3; 100 | 352; 279; 193 | 69; 84; 96 | infinite |
| No window per group, as a bound | 100 | 56; 49; 58 | 98; 91; 94 | 492; infinite; infinite |
| The target follows the mean of the periods without a full window | 100; 98.6; 100 | 76; 287; 56 | 85; 82; 99 | infinite; infinite; 393 |
| | | | | |
| 891d658 | 100 | 49; 47; 41 | 100 | 197; 121; 78 |
| Unchanged | 99.5; 99.1; 100 | 279; 143; 72 | 92.8; 96.5; 96.3 | infinite |
| **The mean, and a few limited calls do not make a period full** | 100 | 66; 52; 86 | 91.4; 100; 100 | infinite; 96; 92 |

The first block's profile did not match five of the crates, so its nodes ran out of CPU time at 100,000 sends/s. So did the first run of the second block, in both versions after 891d658.

**The mean alone was not enough**, which may be why [commit a95278ce](io-threads.md#the-dense-cluster) showed no gain. The minimum window is 1 MB/s times the latest latency, so one fast answer puts the group's window above it.
One such call marked the whole period as full. The base and the mean then kept their values from before the load had risen. That explanation is from the code, and was not traced.
A period now counts as full once the groups' windows have limited 125 kB, half of what the minimum rate sends in it.

| Rejected on paper | Why |
|---|---|
| A period is full if most of its calls were limited | A sender's other calls would hide its flood, whose target would then rise with its own queue |
| The primary exempts a group that has under half of its load | The share depends on the number of shards, and such a group could still saturate a primary that is half busy |
| A higher minimum rate | It moves the limit, and gives a flood that rate too |

## The cost

The mean counts up to three times the base, so a flood can raise the others' latency to 3.75 times the shortest, if the mean was that long before. Five nodes at 200,000 sends/s did not change beyond their noise:
a p99 of 92; 21; 34 ms, against 36; 34; 40.

## A paused group without other callers

The window also limits a group from its first [pause for the fan-out](flow-control.md#design) on, so that little piles up behind the next pause.
It then kept the target of 1.25 times the base latency for as long as the group had calls, although that target protects other callers, and the shard had none.
One pause at the onset left about five calls of 4 KB per commit, while the members' links had no queue. The rate depended on the shortest commit that the sender had seen.
`sender_is_slowed_to_the_rate_of_its_fan_out` failed once an unrelated commit had changed its random sequence.

Such a window now shrinks only on answers during a pause, and otherwise grows by at least 4 KiB per round trip. A shard with other callers is unchanged.
Simulated with that test's 24 first seeds, in which the members' links carry about 960 sends/s:

| Window of a group that has been paused | Sends/s | Delivery p99, ms |
|---|--:|--:|
| Always follows the latency | 578 to 873 | 130 to 216 |
| **Follows it only during a pause** | 946 to 981 | 312 to 381 |

The cost is the longer p99 of such an overload, because the links now have a queue. It was not measured with real nodes.
`sender_is_slowed_to_the_rate_of_its_uplink` gives the same results with both. It misses a limit with 4 of those seeds: by up to 8% in the p99, or by 6% in the time of a refusal.
