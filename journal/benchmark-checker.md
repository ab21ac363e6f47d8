# Checking every delivery in the benchmark

## Problem

The benchmark must check 600,000 deliveries/s on one machine, and 5 million a second on 1,000 machines whose result
files are limited to about 60 kB each. Members join, leave and depart permanently, senders die with unknown sends, and
whole machines are lost without notice.

## Options

The first three were rejected on paper.

| Option | Why not |
| --- | --- |
| A record per delivery | 6 billion records in 20 minutes at peak (extrapolated). |
| A linear sketch in each result file: receivers add a hash per message, senders subtract it once per member | The sum is 0 only if each sender knows who received each message. Unknown sends, joins and departed members break that. With 1% of the machines lost, about 10% of the groups are affected, so every bucket is nonzero. |
| Digests sent through the groups themselves | The system under test would carry its own evidence, and each partial member of a 40,000-member group would cost 40,000 deliveries. |
| **A digest per membership and a record per send, audited by group** | Chosen. |

The drivers partition these records by group and exchange them over TCP after the load, about 12 MB per machine for 20
minutes at peak (extrapolated). Only verdicts go into the result files. One machine is the case with one partition, so
there is one checker.

Messages that no sender recorded are unknowns in the digests. Each member's interval gives one equation over their prefix
sums, and a union-find structure with differences finds any contradiction. That keeps the check strict when a machine is
lost, except for that machine's own call order and acknowledged sequences.

Call order is checked once, at the sender. The digests then show that every member saw that order, so receivers keep no
state per sender.

## Numbers

All measured on a 32-core machine that other work kept at a load average of 50 to 100, so only counts and CPU times are
meaningful.

- The driver, with the Rust client, costs 4.7 us of CPU per delivery at 174,000 deliveries/s on 256 nodes, and 74 us at
  9,500 deliveries/s, where nearly every delivery needs its own socket read.
- A result file of a 40 s run in three phases has 5.5 to 5.9 kB. A test keeps ten phases and 20 minutes under 60 kB.
- Five drivers on loopback reported a clock error bound of 0.82 ms.

## Is NATS handicapped?

An independently written driver for the same layout ran alternately with this one: nats-server 2.15.1 (a third-party
build), 256 members, 20,000 groups, five cores per server and five for the driver, one run of 3 to 5 s per figure.

| fsync | Sends/s | Server CPU, us per delivery: other / ours | Driver CPU: other / ours | p50, ms: other / ours |
| --- | --: | --: | --: | --: |
| yes | 1,000 | 213 / 227 | 39 / 60 | 11.3 / 7.3 |
| no | 1,000 | 252 / 250 | 43 / 47 | 1.6 / 2.0 |
| no | 20,000 | 28.5 / 28.7 | 11.8 / 14.4 | 80 / 459 |

The servers' cost agrees. Our NATS client costs 10 to 20% more CPU; the first row predates the removal of a buffer per
batch. The other driver uses mimalloc and work stealing, and neither was tried here. At 20,000 sends/s both drivers
missed the latency limit, and ours by more. That looked like a fixed limit in our driver, but `schedstat` showed each
worker running for 39 to 48% of the time and waiting for a CPU for the rest. The highest passing rates have not been
compared, which needs an idle machine.

The first version gave the three servers one list of 15 cores. They then used 39 us per delivery against the other
driver's 25 (measured once, overloaded at 30,000 sends/s), so `--node-cpus` now takes one list per server.

## Three runs were too few

At dbdbb70, three runs of the dense cluster passed 397,000 deliveries/s, no rate, and 606,000. Their median was 13% below that of
9a4a055, which looked like a regression. So both commits and NATS ran alternately four more times, on another machine. Before that
series, it was decided to publish the medians of all seven runs, whatever they were. Measured:

| Commit | Highest passing rate, 1,000 deliveries/s | Deliveries per CPU-second at 48,000 sends/s |
| --- | --- | --- |
| 9a4a055 | 491; 492; 606; 530 | 26,800; 26,800; 27,600; 27,400 |
| dbdbb70 | 455; 456; 606; 567 | 26,700; 26,800; 27,400; 27,400 |

The medians are equal. The cost at a fixed rate varies by 4%, but the highest passing rate by a third, because p99 stays near the limit
over that range. It follows the disk: at 56,000 sends/s, the mean fsync took 1.0 to 1.2 ms in the four runs that passed that rate, and 1.4 to
1.9 ms in the four that failed. Whether that is the cause, or both follow the host's load, was not tested.
