# Fuzzing on the stable compiler, and a corpus in CI

The targets were outside the workspace because cargo-fuzz defaults to a nightly compiler. CI only type-checked them, and most had never run
on the rebuilt parsers. Only the sanitizers need nightly: coverage instrumentation is an LLVM pass that stable `rustc` accepts.

| Option for CI | Cost, measured once on a loaded machine | |
|---|---|---|
| Build with instrumentation, and fuzz | 13 CPU-minutes with the minimization, because no dependency is shared | Rejected |
| A workspace member without instrumentation, which runs a stored corpus | 30 s on two cores, nearly all of it compiling libFuzzer and linking | Chosen |

The unminimized corpus took 827 kB compressed. A set cover of the edges, without their counters, took 110 kB. A planted assertion in
`peer_frames` fails the replay. A change of a message's encoding makes its inputs stale without any failure, so run `explore` and `pack` after one.

## Runs

One core per target, from an empty corpus, for 120 s each. None failed. The edges include those of starting a peer, about 13,500 in
`websocket`, and similarly many in `peer_frames` and `stored_records`.

| Target | Inputs | Edges |
|---|--:|--:|
| `api_frames` | 13,489,220 | 2,840 |
| `datagram` | 39,267,181 | 206 |
| `destination_set` | 13,295,160 | 200 |
| `forward_frames` | 3,051,629 | 1,540 |
| `log_file` | 15,009,486 | 154 |
| `member_messages` | 2,165,746 | 5,396 |
| `packet_payload` | 5,038,500 | 758 |
| `peer_frames` | 26,607 | 21,316 |
| `segment_file` | 3,554,271 | 662 |
| `shard_messages` | 606,548 | 10,287 |
| `stored_records` | 71,185 | 18,133 |
| `websocket` | 40,945 | 13,918 |

That run of `websocket` showed little: its corpus minimized to 17 inputs, because a random masking key scrambles each command. Seeded with every
JSON command and the corpus of `api_frames`, in frames with a zero key, it reached 19,800 edges, and ran 127,633 inputs in 240 s with no failure.

A second run continued five targets.

| Target | Seconds | Inputs | Edges |
|---|--:|--:|--:|
| `api_frames` | 120 | 14,927,474 | 4,724 |
| `member_messages` | 120 | 2,648,886 | 5,873 |
| `peer_frames` | 240 | 77,678 | 24,649 |
| `shard_messages` | 120 | 577,672 | 12,465 |
| `stored_records` | 120 | 122,433 | 19,576 |

`member_messages` first found an underflow of a query's call count. The fault was the target's: it gave all requests the token 0, while a node
takes each token from a counter. Its row is from after that correction. All five still gained edges, so longer runs are worthwhile.
