# One test harness

## Problem

The scenarios with real nodes were 69 scripts that exited with 0, 1 or 2, in directories named after whoever had found the bug.
Each directory had its own `support.py`: 14 copies with 5,864 lines, in four incompatible families. `tests/network` and `sdk/conformance` had two more `Cluster` classes.

CI could not notice much:

- Each known issue was `xfail(strict=False)`, and a timeout or a failed set-up was a skip. None of the 43 could fail.
- The upgrade scripts needed executables of earlier releases, which CI never built. The two regression scripts skipped, and those of known issues ended in their set-up.
- Without root, everything skipped, and the run was green.
- It was one serial script, which took 20.4 minutes.

## Decisions

**Ordinary pytest tests on one package, `tests/harness`.** The limits, timing and workload of each scenario are those of its script.
What differs is the set-up that the copies disagreed on: addresses, the list of seeds, and the pause after a cluster has settled.
The scripts' `--control` variants and environment parameters are gone. CI never ran them, and they are in the history at 891d658.

**Namespaces per thread, not a process per test.** The scripts executed themselves again under `unshare`, and relied on their exit to end threads and processes.

| Option | Result |
|---|---|
| A subprocess per test, as before | Not built. No fixtures, and an exit code in place of an assertion |
| A forked child per test | Not built. It needs `pytest-forked` or pytest's private runner, and the timeout would fire in the parent |
| `unshare(2)` in the test's thread | Chosen. Threads and processes inherit the namespaces. Three tests had to end their own load threads |

To leave a mount namespace again, a thread must first call `unshare(CLONE_FS)`, because the threads that it has started share its root directory.
Every network fault first checks that the thread is not in the initial network namespace.

**A failed set-up is another exception than a broken promise.** `require` raises `SetupError`, and the marker `known_issue` only accepts an `AssertionError`.
The first run showed its worth. A syntax error in one `nft` rule ended six scenarios in their set-up. Before, all six would have been skips.

**A pass fails the test of a known issue, unless the bug is statistical.** On the executable of 891d658, 31 of the 33 ported tests showed their bug at the first complete run.
818 and 864 passed, as their scripts sometimes did. A strict marker there would make CI fail at random.
346, 352 and 428 showed in five of five runs, but they depend on the placement or on timing, and all five ran on a loaded machine. Their markers allow a pass too, and CI prints it.

**The limits that no implementation can remove got tests that assert the limit**, and where it is cheap, also its remedy. Writing them corrected the manual twice:

- It said that `operator.token` can read the earlier messages of a group whose members had all left under 0.1.0. Nobody can read those in pages. The operator can purge them, and the former members receive them.
- The script of bug 212 never showed that an old key matches any payload. Its group had no member, so the send got the `idempotency_conflict` of bug 527. The test now has a member that has acknowledged the message.

**The WebSocket framing stays handwritten**, in one module. Several scenarios need a client that does not answer pings, closes without a close frame, or writes 3,000 requests at once.

## Two checkers were wrong

`listcast-blackbox` ordered every call before the later calls of its connection. The guarantees let a pipelined read see later calls, so it rejected delete, show, create when the show succeeded.
Now only a read is exempt from that order. Tests show that it still catches a read that misses an earlier deletion, a read that sees a creation which was called after its answer, and a change that sees a later call.

The independent history checker lived outside the repository. It checks what the black-box test does not: the three libraries, shared workers, lists, settings, `long_absence` and topology changes. It is now `tests/history`.
It had no cause for two documented refusals, and so reported every one. Accepting the codes would have hidden real bugs, so each needs its cause:

| Refusal | Required cause | Still reported |
|---|---|---|
| `invalid_request` for receipts | The sequence is below the first one of a group that can have been current, or within a membership that can have been dropped | That refusal in the current group. New: an answer for a deleted group's message |
| `idempotency_conflict` for a retry | An attempt was or can have been saved before the name's last creation | That refusal in the same group, for a new key, or with another code |

My first version also required that the name's group is live. Two of five runs then failed, with nine such refusals: the later group had been deleted as well, and the key still belongs to the earlier one. The node was right.

The checker's own tests plant 31 anomalies in one committed history. A fresh recording per run was rejected, because it need not contain a candidate for each anomaly.

## CI

The stages of a phase run side by side: first all compilers, then the Rust and client tests, and last the scenarios, which put nodes under load.
Two things stood in the way:

- `cargo build` and `cargo test` unify different features, and each replaces `target/debug/listcast`. The client tests therefore run hard links of their own.
- Clippy waits for the lock of the debug build, unless it has another target directory.

`cargo test` did need root, which nobody had noticed: one test attached a packet filter to a TCP socket, and this kernel answers `EPERM` to other users.
A scenario already covered the same case, and has taken over its two further assertions.

New simulator seeds use the dev profile, which already has overflow checks and debug assertions. A profile of its own would cost one more build of the workspace.
They run only by name, because a random seed would make the result for one commit differ from run to run.

Measured once each, on a machine with 32 cores and a load of 20 to 55 from other work:

| Step | Wall time | CPU time |
|---|--:|--:|
| Building three earlier releases | 198 s | 39 min |
| `cargo test --workspace --no-run`, from almost nothing | 149 s | 25 min |
| `cargo test --workspace` after that | 385 s | 16 min |
| 473 tests of the clients and examples, 10 at a time | 120 s | |
| 96 scenarios, 20 at a time | 194 s | |

After the successor clusters, the sequence skips and sealing had landed, eleven recorded histories with new seeds passed. They had 40 to 60 s of faults each.

Some older entries still name a script under `tests/known_bugs` or `tests/regressions`. `git show 891d658:PATH` prints it.
