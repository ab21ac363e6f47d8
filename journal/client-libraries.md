# The TypeScript and Python clients

## Problem

Both clients need the Rust client's guarantees on the JSON WebSocket, at a speed that does not limit an application.
They copy its structure (call table, ack table, inbox, driver), so that a fix in one is easy to carry to the others.

## Speed

The first versions used `ws` and `websockets`, the most common libraries. The worst gap was Python with small payloads:
it sent 7 times slower than Rust, and received 7 times slower. Its profile was led by one `send` system call per frame
and by the pure-Python frame parser. TypeScript's profile at 4 KB was led by masking in JavaScript.

Measured with `sdk/benchmark.py` on an otherwise idle machine with 32 virtual cores, old and new alternately, three runs
each, in 1,000 messages per second:

| change | figure | before | after |
|---|---|---|---|
| Python: `picows` and `TCP_CORK` instead of `websockets` | sends, 64 B | 27, 37, 24 | 72, 71, 76 |
| | deliveries, 64 B | 121, 126, 117 | 318, 337, 256 |
| | sends, 4 KB | 22, 26, 23 | 41, 42, 30 |
| | deliveries, 4 KB | 34, 47, 41 | 52, 52, 46 |
| TypeScript: `bufferutil`, the optional native masking of `ws` | sends, 4 KB | 24, 32, 29 | 43, 44, 35 |
| | sends, 64 B | 88, 102, 97 | 97, 113, 99 |
| Rust: unchanged, which shows the noise | sends, 64 B | 164, 210, 183 | 191, 243, 188 |

`TCP_CORK` by itself, measured on a loaded machine: 57, 45 and 51 with it, against 48, 40 and 44 without, for sends of
64 B. So most of the gain is the library. `picows` still makes one system call per frame.

Not tried: the binary subprotocol, which needs a postcard codec in each language; and one timer for all calls instead of
one per call. Wall-clock figures from a loaded machine were useless: the same code gave 17,000 and 35,000 sends per second.
CPU time per message stayed within 15%, so the benchmark reports it too.

## A failure

`picows.ws_connect` returns normally if the socket closes during the handshake. The first version then raised an
`AttributeError` that ended the reconnect task silently, and every later call timed out. The unit tests passed; the
conformance suite found it by chance, when a reconnect met a restarting node. The proxy now closes a connection between
the handshake's request and response in a fixed scenario, and `close` raises an exception of the task.

## The conformance suite

A kill under load does not show which requests were in flight, so it may miss a wrong retry. A proxy that forwards
requests and drops results makes that state certain. The planted bugs are text edits in a temporary copy of a client, so
the shipped code has no test switch. The Rust client is not mutated, because each mutation would need a rebuild.

The suite is in Python so that `cargo test --workspace` needs neither Node.js nor Python. The cost is a second, small
cluster launcher beside `listcast-local-cluster`.
