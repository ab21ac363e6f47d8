# Three tokens, and clients that never send them

## Problem

One token did everything. With that of a `--no-storage` node, or Prometheus's copy, anybody could revoke the storage peers. And while a
node was stopped, any local user could listen on its port or abstract socket and receive the token from the reconnecting clients.
Both were reproduced with real processes.

## Rights

The right follows from the method and the path, in one function that the server and the command line share. A change outside
`/v1/groups` needs the operator's token, so a new route is protected without any code. A list of protected routes would fail open.

## Checking the server

The options were compared by reasoning; only the last was built.

| Option | Result |
|---|---|
| `SO_PEERCRED` against the owner of the data directory | Covers only the Unix socket, which two of the three clients do not use. Node.js has no interface to it. |
| Look up the listener's owner in `/proc/net/tcp` | Linux only, racy, and wrong behind a container's port mapping. |
| TLS with a pinned certificate | A client with only an address and a token has nothing to pin, and each delivery would be encrypted a second time. |
| The node proves itself in a first request, and the token follows on the same connection | Needs raw HTTP before the handshake in three WebSocket libraries. The first design, until this case: the abstract socket's name changes at each start, so a process on the old name can hold the request, relay it to the restarted node, and get the token. |
| Challenge and response, as in HTTP Digest | Chosen. It uses only headers of two ordinary handshakes, costs one more connection per connect, and nothing per event. |

The token no longer reaches the WebSocket library, whose trace log printed it. An answer is accepted once, so that log holds nothing usable.
The client reads `addresses.json` again between the two handshakes, so a relayed challenge is answered to the real node.

## What remains

- A process on a *fixed* address that relays to a running node is a proxy, and can use that one connection. Only TLS would prevent that.
- A process that receives an answer can test guesses of the token offline. Generated tokens have 256 bits.
- `curl`, Prometheus and the dashboard still send a bearer token. The last two need only the monitor's.
