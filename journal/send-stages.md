# The stages of a send

## Problem

[The fleet's median](fleet-time.md) was 82 ms, and 70 ms of it were not attributed.

## Method

With the log target `listcast_wire::timing` at the level `trace`, every process logs the stages of the sends whose payload's hash is a multiple of 256. The benchmark's driver reads the lines, moves them to the reference clock, and
keeps at most 50,000 for each machine. The report joins them by that hash. Otherwise a stage reads one global variable.

| Option | Why not |
|---|---|
| Timestamps in the messages | They change the wire format, and every message pays for the flag |
| A histogram for each stage | Percentiles of parts do not add up, and a hop's time needs both ends |

The kernel's receive timestamp separates the network from the wait for the node. A `flush` ends when the node has sent all datagrams of that iteration, or when this one has arrived, if that is earlier. So it includes a fast network.
The backups' stages are one part, because an append does not show which of its entries are sampled.
