# Review of the shard and member roles, planted bugs and fuzzing

**Problem.** Random seeds found no violation, but they use small groups, short runs and a well-behaved workload. Someone who
had not written the two roles read them line by line against the promises. Figures are simulated or come from unit tests.

## What reading found

No way to lose a saved message within the fault model. The rest, each with a test that failed before its fix, except the
two marked *:

| Fault | Evidence | Fix |
|---|---|---|
| A session's retry took effect twice | Retention 5 s, peer down for 15 min: sequence 2 instead of 1 | A caller is remembered for at least 2 h, above a client's longest timeout |
| A copy with a missing group row became "intact" | The next checkpoint wrote the smaller group count; then `group_not_found` | The header of such a copy never matches again |
| A slow reader buffered one fetch answer per group | Each event that it took started 32 more fetches | No fetch while blocked groups hold 2 MiB |
| Fetch answers waited for a commit without a bound in bytes | 102 MB after 400 fetches on a stalled disk | 8 MiB, then a redirect |
| Past memberships of a silent peer grew for ever | 10,000 joins were all accepted and kept | Merge or drop at 1,024, else refuse |
| A session that never raised its floor grew for ever* | | 131,072 results |
| A retry repeated the whole pipeline | 24 MB to one group took 2.03 s | A window of 1 MiB per group: 0.89 s |
| A lost reply was never repaired under steady traffic | Every other reply reset the timer | Only the oldest call's reply resets it |
| One silent member delayed everyone's repair by up to 30 s | The group's backoff survived a new message | A new message resets it |
| A message could precede the `joined` of a rejoin | The multicast overtook the status | Wait for the status |
| `--max-payload-bytes` could exceed a transport frame* | | At most 1 MiB |

**Not changed.** With 3/2, "erase B, restart A, C lags" stops the shard for good: two intact logs, where three are needed. Counting the
erased disk as the one tolerated fault, as the controllers do, would recover it, but would silently lose messages if A's disk were old too.
The refusal stays, and the guarantees state it. The remedy is an [operator's override](forced-recovery.md).

## Planted bugs

The first runner was a shell script. The edits moved to a data file so that a unit test notices when one goes stale, and a seed now
counts only if it passes without the bug. Six of 34 candidates survived 1,500 seeds or more:

- **Two are equivalent to the original**, by argument, and were dropped. *Prefer the longest log*: the logs that count are of the activated epoch or of
  a later one that never served, and both kinds contain every committed entry. *No barrier for a repeated read*: its first
  attempt committed within the same call, so any later state of that primary is a valid answer.
- **Four need a history of five or more exact steps**, and got scripts. New random fault kinds were the alternative. They would
  have changed every seed of the long run, and still needed the same steps.
- The script for *status without a barrier* first missed, because the successor was also the controller leader, and pausing it
  kept the member from being admitted. With eight shards the roles are on different peers.
- *Ignore call order* was first caught only at the 1,500th seed, and as a duplicate: the edit skipped the session check by accident.
  Without the check of the predecessor, the rule for overtaken calls still keeps the order. The bug now removes both, and fails in 7 seeds.

## Fuzzing

- `stored_records` found an overflow of the log index. Decoded shard states and entries are now checked for their invariants.
- `peer_frames` found nothing in 90,000 runs, because it never guessed the 16-byte recipient of a Raft message. Reading suggested that
  raft-rs takes term 0 for a match beyond its log, and a seeded test with a valid envelope panicked at once. Such appends are dropped, and
  the target now builds the envelope.
- libFuzzer's default length control kept the slow targets at inputs of 6 to 11 bytes. They need `-len_control=0`.
