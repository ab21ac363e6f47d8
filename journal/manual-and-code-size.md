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
