# Network faults on real processes

The rules for readiness, addresses and dead connections had run mostly in simulation. `tests/network` gives each of seven or more nodes a network namespace, and drops
packets on the bridge between them. It needs root and measures time, so it is not among the default tests. Measured on a busy machine:

| Fault | Result |
|---|---|
| A leader or an idle relay cannot send, receive or either | Not ready, with the reason, after 1.8 to 3.0 s. The others' sends stall for up to 1.7 s. A relay is ready 0.2 s after it ends |
| The address of a leader or a relay changes | Ready at the new one after 1.9 to 2.1 s. No send of another node fails |
| The advertised address, or that of a seed, is not the source address | Ready in 0.1 s |
| A node restarts without a link to the leader | Ready in 0.3 s |
| A node reaches only one relay | It joins in 0.8 s, and restarts in 1.3 to 1.7 s |
| A bridge or ring partition of 15 nodes | 720 simultaneous sends take at most 0.53 s. Nobody is down afterwards |
| The last message of an idle group is lost | It arrives after 0.66 s with 8 nodes. With 3,000 nodes and 0.1% loss, the slowest of each second takes 1.6 to 1.9 s |
| An API connection is dropped: idle, with data in flight, with full buffers | The node frees it after 24, 24 and 19 s, and keeps a subscriber that reads nothing for 54 s |
| The same at the three clients | They close it after 25 s, and subscribe again |

In the benchmark, 15,000 sends/s for 8 s on 40 nodes and 3 shared cores were all acknowledged, and the slowest delivery took 5.6 s.

## Faults that it found

- **A cut-off primary accepted sends to its own shards**, which ended as unknown. The exception was meant for a shard whose backups answer while no controller does.
  It now holds only while some peer answers. A primary on the minority side of a partition therefore still accepts them.
- **A node that advertised an unreachable address was ready for 2.6 s.** A check at every admission would ping peers that do not know the new process yet, and make them fetch the directory.
  A handshake already shows at which address the process was reached, so only a different advertised address is checked.
- **A restarted node that reached only its seed took over 10 s in 7 of 18 runs.** Two guesses about the search for a relay were wrong or not enough: repeating it after the first handshake, which is kept,
  and one more search per dial (4 of 18), which is not. The node tried each controller twice before its first seed. Now 0 of 18.

The test machines' kernels have neither netem nor netfilter queues, so the black-box test delays datagrams through a TUN device.
