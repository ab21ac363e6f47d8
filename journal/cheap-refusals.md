# The cost of a refusal

## Problem

Offered ten times their peak, five nodes on three cores acknowledged 56 to 64% of it, and the p99 of a refusal was 0.85 s. The slope between three and ten times gives 1.4 µs per refusal, against 50 per send (calculated).
For 90%, it must be under 0.5 µs. In a profile, the allocator took an eighth of the event loop's time, nearly all in cache misses on its free lists. A refusal allocated its payload and its error's text.

## Changes

1. Once a binary connection has had a refusal, its sends are examined in the read buffer, and an excess one is answered without an allocation (`crates/connection/src/excess.rs`). The rule is the same. JSON and sends with options take the general path.
2. The sends that had queued before the overload was noticed were refused only as their groups got a turn. One scan now gives them the deadline of the later ones.

Refusing in the client libraries would cost the node nothing. It was rejected on paper: a client knows no shards, so a rule per group misses the many rare groups, and a rule per connection lets one flood refuse the others.

## Results

Measured on a machine with a load average over 100, without LTO, in three alternating runs against 9b7fa520. Five nodes had a changing part of three cores, so the rates do not compare. The two changes were not run apart.

| Figure | Before | After |
|---|---|---|
| Node CPU per acknowledged send at 40,000 offered sends/s, µs | 130; 135; 128 | 129; 174; 133 |
| The same at 200,000 | 182; 228; 205 | 155; 161; 150 |
| Refusal p99 at 40,000, ms | 786; 967; 737 | 459; 426; 344 |
| The same at 200,000, where the driver was itself up to 2 s late | 1,343; 1,638; 2,032 | 1,180; 2,687; 3,080 |

On an idle machine, six runs of 9b7fa520 with `--overload 3,10` acknowledged 86 to 109% of the peak at three times, and 68 to 99% at ten. So three runs of that share show only a large change.

## What stands in the way

An overload and a bounded burst look the same for [about 420 ms](flow-control.md#design). At ten times the peak, the node queues four seconds of work in that time, and then refuses it at the full cost.
