# The relays of a large group: CPU time and the tail under churn

## CPU time per delivery

**Problem.** Each sender built its own tree, so nearly every hop of every send was a new link, with a key agreement at both
ends. The guess was that those dominate. The profile said 6%, and was otherwise flat: a delivery took 3.6 iterations of an
event loop, each with cold caches. Segmentation offload was already in use.

Measured with four processes of 1,000 embedded peers on 8 cores of a busy machine, 4 KB at 8 sends/s, alternately:

| variant | µs per delivery, three runs | slowest last member, ms |
|---|---|---|
| before | 153, 155, 157 | 351, 223, 285 |
| all senders share the relays | 134, 123, 130 | 327, 139, 281 |
| **and two wake-ups fewer** | **108, 107, 101** | 274, 246, 161 |

The second row also has that hour's other changes to the transport. The two wake-ups were the application's ack, which now waits
for the next iteration while events keep coming, and the leaf's acknowledgment timer. They were not measured apart. The leaf's rule
was later moved to the sending side, with the same effect on a leaf.

The aim of 50 µs is missed. What is left is 38% kernel and 10% C library, with no function over 4%. A saturated thread batches its
inputs and reaches 69 to 80 µs. Leaves that acknowledge nothing would save about a datagram and a wake-up more, but need
unreliable fragments.

A shared tree is limited by one relay's uplink: 260 sends/s of 4 KB at 100 Mbit/s (calculated). So only 50 sends a second
get the seed. With 2,000 simultaneous senders, the first 50 share and the others spread.

## The tail under churn

**Problem.** On 97 machines, the p99 of a large group's deliveries was 770 ms under churn. A dead relay explains 250 ms, and
only for a small subtree, while that p99 needs a whole send to be late.

**Cause.** A destination set needs the directory version that admitted its newest member. Deltas are spread once a second, and
a primary can be ahead of that: a restarted peer has called it, or it is a controller. The sender then held the whole fan-out and
asked a random peer, which was just as far behind. It now asks the primary. The mechanism was found by reading the code, and
reproduced in simulation only; that it was the cause on the real machines is an inference.

Simulated by `large-faults --peers 12000 --groups 100 --rate 10 --percentage 8 --faults churn`, p99 in ms. An established member has
been online for 5 s.

| variant | every delivery | last established member | last member |
|---|---|---|---|
| `--members 4000 --large-sends 100 --primary-ahead`, asking a random peer | 804 | 882 | 1,018 |
| **asking the primary** | **25** | **278** | 518 |
| `--members 8000`, reroute after 250 ms | 78 | 407 | 1,389 |
| **small branches at the second timeout** | 78 | **205** | 1,389 |
| `--members 8000`, before any of this work, after a phase of dead senders | | | 3,691 |

The early reroute added no copy (0.988 per receiver in both; the counters of killed peers are lost). `--primary-ahead` installs
snapshots, which cause notifications, so its counts of copies are too high. At 150,000 peers and 2% churn, before the early reroute,
the last established member of 40,000 had a p99 of 334 ms.

**Wrong guess:** that a restarted peer, chosen as a relay while it downloads the directory, was the cause. Avoiding new peers
changed nothing in the one simulation that compared it. It stays, because a shared tree would give a restarted relay its old
position at once.

**The last column is another effect.** A member that has just restarted is online, but its primary learns of it with the next
deltas, and it then fetches its backlog first. With 40,000 members, nearly every send has one. The benchmark therefore also reports
the last member that was never stopped.

Measured with 600 node processes on 8 busy cores (`bench --nodes 600 --nodes-per-host 40 --groups 100 --large-groups 600 --phase
duration=30s,rate=10,large-group-rate=10,churn=20%`), alternately, the last member's p99 was 475, 442 and 483 ms before, and 184, 434
and 295 ms after. That compares whole versions, and at this size deltas are spread every 60 ms.

## Costs at 40,000 members, and a burst

| Case | Result |
|---|---|
| The sender, with 150,000 peers in its directory (measured by `measure_costs`) | 0.23 ms to decode the list, and 1.1 ms to split it |
| A first relay, which has a twelfth of the list in one site (extrapolated) | 0.1 ms |
| The primary (CPU time measured in a simulation of 45,000 peers, with 2% churn) | At most 9 ms per send, with its reports, checks and other groups |
| The last member in that simulation, over 100 sends | p99 202 ms |
| The last of 3,000 members on the slice, with 2% churn and 2,000 other sends/s (measured, 294 sends) | p50 160 ms, p99 573 ms |

The last row has 3.75 times the fleet's members per machine, and in that run the small groups alone had a p99 of 295 ms at the same deliveries per second.

When 520 members sent at once, one message was 100 ms late, and members sent 375 fetches (simulated). Restarting a hole's delay whenever an older message arrived left 235,
because only newer ones did. The delay now repeats if the messages behind the hole have tripled meanwhile.
