# Copies, foreign seeds and cut-off nodes

All results are measured on real processes in a private network namespace, unless they say simulated.

## A copy of a running node

The newer process used to evict the older. Under a restart policy, the two exited four times each in 16 s, and shared the messages.

| Option | Outcome |
|---|---|
| The evicted node writes a marker file, and refuses to start | Not built. The stale copy wins, and one false eviction is permanent |
| The newcomer pings the listed address | Not built. A copy with the same `--advertise` pings itself |
| A live record is replaced only after a verdict | Not built. After a restart of the whole cluster on new addresses, there are no witnesses |
| **The leader pings the older process, and refuses the newer if it answers** | The copy exited at each of eight starts, and the original never |

It costs a crashed node that returns at another address up to 0.6 s. The first version let that node back off as usual, which made it wait 0.4 s after its predecessor was marked down.

## A seed of another cluster

All four intact nodes exited when their first seed had been initialized again. Ignoring that refusal is not enough, because status queries and operator commands also go to
seeds. So the handshake carries the cluster's ID. That was still not enough: a cluster that grew from the founder's image has the same ID. The real leader pinged the founder's
address, and the founder then showed the other cluster's status. The handshake now carries the final ID too.

## The stored directory

Rewriting the fleet's 11 MB every two minutes would be 27 MB/s on a machine with 300 nodes (computed). So deltas are appended, and the file is rewritten when they reach half its size.
Peers' histories held 40 bytes of overhead for each delta of about 40 bytes. Blocks of 4 KiB and twice the limit make them last about four times as long.

## A node that nobody answers

A node that had missed a rotation of the secret stayed ready. So did a leader whose address had changed, because it never marks itself down.

| A node is isolated if | Outcome |
|---|---|
| Its two watched peers are silent | Not built. Several nodes that miss one rotation answer each other |
| It cannot reach the leader, or most primaries | Not built. Healthy shards must serve without controllers |
| **No primary or controller answers at its advertised address** | Not ready within 6 s of the rotation, and 2 s of the change of address |

A minority that contains a primary or a controller does not count as isolated, so its sends still end as unknown.

## Cut links

Handshakes had no detours. So a node that could not reach the leader was not admitted, and a peer that was marked down across a partial partition could not return. Simulated, with 24 peers
in two halves that one peer bridges, three seeds:

| Version | Directory changes | Slowest delivery, s |
|---|---|---|
| Before | 2; 26; 13 | 3.6; 15; 4.2 |
| Relayed handshakes, and a reliable second ping | 9; 0; 13 | over 10; over 10; 9.9 |
| Also learning relays from incoming packets, and not counting an ack over a detour as late | 0; 0; 0 | 1.9; 1.9; 1.2 |

The last two changes went in together. Late acks reduce the budget for probes, so the partition had been throttling its own repair.
