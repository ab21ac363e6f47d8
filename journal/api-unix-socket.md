# A Unix socket for the local API

## Problem

In the sparse fleet's profile, loopback TCP between the nodes and their applications took 9% of all CPU time: 6.1% in the nodes'
`sendto`, 2.2% in the applications' `recvfrom`, and the rest in the other direction.

## Options

| Option | Result |
|---|---|
| A socket file in the data directory | Rejected on paper. Its path is limited to 107 bytes, a crash leaves it behind, and some tools refuse to copy a directory that holds one |
| An abstract socket whose name follows from `--api`, for every client | Rejected on paper. Another user could take the name while the node holds the port, and would receive the token |
| tokio's `UnixStream` | Rejected on paper. It is always registered for writing, and a Unix socket reports each read by the other end, so each delivery would wake the node twice |
| **An abstract socket that `addresses.json` names once it is bound, registered for writing only while blocked** | 4.6% more deliveries per CPU-second; 3 to 8% on ten machines |

The figure is measured as in [wake-up-path.md](wake-up-path.md), and includes a few unrelated commits. The application's own CPU time
fell by about a tenth.

Only the Rust client uses the socket, and only when it is given a data directory. The benchmark is such a client, so an application
on TCP, like the NATS baseline, pays that much more than it shows.
