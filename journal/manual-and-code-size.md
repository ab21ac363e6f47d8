# The manual's structure, and the size of the code

## Problem

A review of 891d658 found that fixes had been appended to the manual as sentences. At d7d182dd it had 27 pages and 33,464 words (`wc -w`).
A page mixed tasks, rules and tuning values, and table rows held parallel lists such as "16; 6; 2 s". Two pages sent the reader to a bug's entry for an explanation.
The journal was one directory of about 630 files, 493 of them bugs.

## Options

| Question | Option | Result |
|---|---|---|
| Structure | Keep the pages, and rewrite their sentences | Not tried. `operations.md` alone had 12 procedures, beside reference material |
| | A tutorial, guides, a reference and one page per mechanism | Chosen |
| The journal's index | Written by hand, with a test that it is complete | Not tried. Every new entry would fail CI until it is listed |
| | Generated by `write_index.py` from the first headings | Chosen. Its last section matches every name, so a run omits nothing. It is stale until someone runs it |
| The journal's layout | `decisions/` and `bugs/` | Not tried. Comments in the code name the decisions by path |
| | Only `bugs/` | Chosen |

**Wrong guess: omitting the tuning values would pay for the new pages.** The first version had 35,354 words, 6% more than before. The tutorial, the
problem statements and one row per limit cost more than the omissions saved. It became shorter only without the tables that repeated `--help` and the crate documentation.

A run of the guides on real nodes found one dangerous step. "Decommission the storage peers, which are listed as down" does not identify them, because a
restored cluster lists every earlier peer as down and without storage. A reader could have decommissioned the members.

`tests/test_manual.py` checks the links of the manual and of the two indexes. It skips the entries, which describe the code of their day.

## A reader without the code

A model that had seen neither the code nor the journal followed the README, the tutorial and the guides on loopback, with the executable of 43de16c0.
It ran the steps marked † with b0f59f44, after it had read the rest of the manual and a few source files.

| Page | Followed | Not followed |
|---|---|---|
| README, tutorial | `listcast demo`, and all six steps | The commands of `cargo` |
| Programming | Python, TypeScript and HTTP, with packages installed from the checkout; "Send faster"† | Rust |
| History, shared state, teams, workers | The shell commands, with two `listen --shared`; the expiry of a lease† | The Python recipes, and a node for one team |
| Browsers | An MQTT node with Mosquitto's clients; the chat's server up to its page; mqtt.js with a JWT† | A browser |
| Deployment | `init` and five nodes with copies of `deploy/listcast.toml` | systemd, the service's user, and the profile-guided build |
| TLS | The command line, curl, and a replaced certificate; Python† and TypeScript† | Rust |
| Home sites, secret rotation, removing peers | All steps | |
| Monitoring, troubleshooting | Status, metrics, `trace`, `tail`, `purge`, and the dashboard's URL; a full quota† | Prometheus |
| Upgrading | Three nodes from 0.4.0, the activation, and the refusal of 0.4.0 after it; going back before it† | `systemctl` |
| Backup | Backup, verification, list, and a restore in three parts; a restore in one part with a returning member†; S3 with SeaweedFS† | |
| Recovery | A replaced disk, and a successor after the loss of four of five nodes | A forced shard |
| Exactly once, embedding, Kubernetes | | All |

What stopped or surprised the reader, and is now on the pages:

- The example for mqtt.js received nothing. That library sent the queued publication before the queued subscription, so the node dropped it for lack of a group.
- A restore that is rehearsed on one machine never serves, because its nodes share a host name. No guide said that `--host` names a host.
- Sequences have 15 digits after a restore, and the guide did not say how to find the original's storage peers.
- The commands of 0.5.0 fail on a node of 0.4.0 with a WebSocket error. Only "Going back" mentioned that they do not work.
- Three guides demanded `operator.token` without saying that a command finds it in the data directory.
- The TLS guide created `node.pem`, and then used `ca.pem`.
- The programs of the programming guide fail at their second run.
- The tutorial used "replica", `--open` and `--member self` without explaining them.

Four faults were in the commands' output, and are fixed. `status` advised a recovery during the first election, an error of `group list` had an internal name, a refused `cluster recover` printed its reason twice, and `cluster up` did not report a killed node.

The reader also looked for text to omit, and found almost none. Nearly every remaining sentence is a step, a reason, a limit, a format or a promise, so a much shorter manual needs fewer features or rules.

## The size of the code

Counted as the review did, whose figures for the first two commits this reproduces. *Source* is the lines of `crates/*/src/**/*.rs` without the files that
have only tests. It includes comments and inline test modules. Constants and assertions are counted outside all tests.

| Measured | 11f5469 | 891d658 | 002dea30 |
|---|--:|--:|--:|
| Source lines | 60,492 | 79,119 | 111,621 |
| Of those, inline tests | 1,810 | 3,255 | 4,469 |
| Lines of the other Rust files in `crates/`, which are tests, benchmarks and examples | 15,907 | 24,011 | 27,643 |
| `Duration` constants | 280 | 375 | 495 |
| Files that have one | 136 | 166 | 215 |
| Assertions | 19 | 19 | 107 |
| `check_invariants` functions | 0 | 0 | 16 |
| Variants of the protocol's `Command` | 13 | 21 | 13 |
| Lines of the Rust client | 1,952 | 2,868 | 2,441 |
| Lines of the Python client | 2,006 | 2,749 | 2,740 |
| Lines of the TypeScript client | 1,825 | 2,626 | 2,426 |

**The review expected about 11,000 lines to go, and the source grew by 33,000.** The protocol shrank, but no client is near the goal of 1,200 lines, and the timers
are still scattered constants. The new crates `backup`, `edge`, `holder`, `mqtt`, `session` and `tls` have about 11,600 lines, and `shard` grew by about 7,400.
These counts do not separate what the simplifications deleted from what the features added.
