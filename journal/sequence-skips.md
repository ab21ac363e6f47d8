# A sequence never names two messages

## Problem

Storage nodes that start from disk images are a valid quorum, and looked like restarted ones. Their shards assigned the lost history's sequences again, so an old cursor or ack hid new
messages. Release 0.3.0 inferred which message a number meant: from fork points in the shard, samples of deliveries in the member's data directory, and history IDs in three client libraries.
Each further holder of a number was a new bug (109, 130, 143, 163, 166, 170, 799). In 109, two of five saved sends arrived, and in 130 none of 120 (measured).

Consecutive sequences across every restart, an unattended restart and safe integer cursors cannot all hold.

## Options

| Option | Result |
|---|---|
| Opaque cursors with an epoch | Rejected. The recipes, receipts, `after` and browsers hold integers, and the fork points would stay |
| A new identity at each restore | Not enough, because a reverted volume runs no command |
| Skip at every generation of the controllers | A prototype closed 109, 130, 143 and 170. But an ordinary restart broke `expected_sequence`, the gateway and the host migration example |
| Skip only without a proof that the log is current | Chosen |

## Design

- **The proof** (`node/src/log_marker.rs`) is a file outside the data directory. It has the boot ID, the number of synced log frames, and a random chain ID that the data directory has too. It is written before a sync is reported.
  A process whose marker matches inherits the first incarnation of its chain, and so proves its log for any configuration that it or a predecessor in the chain has joined.
- **The decision** (`replication/src/continuity.rs`) needs N − W + 1 proven members, because each committed entry is on one of them. If the controllers have restarted too and some log is unproven, it also needs half of the members.
  Otherwise a restored majority could have served in a later configuration, of which the proven ones know nothing.
- **A forming cluster** may be an early image (110) if its founder starts alone, or if its controllers recover before every shard has served. Their leader records that in the directory, unless it is the founder and has
  its proof. The first log of each shard then skips.
- **The skip** is one log batch, to the floor that accepted losses already use: 1,024,000 indexes per second since 2020, below 2^52 until 2159. A log uses fewer, and no group has a sequence above its log's index.
- **Groups skip lazily** (`shard/src/state/group/skips.rs`), and remember their last eight skipped ranges and those that precede a retained message. An idle group costs nothing.
- **Members** (`member/src/inbox/skips.rs`) learn the ranges from a status. A position within one is that of an undone message, and gives a `lost` gap.

The change deleted 3,612 lines and added 1,633, tests included. The three libraries lost 720 net.

## Three objections

1. *An ordinary restart must not skip.* The marker keeps crashes, upgrades and restarts consecutive. For the skips that remain, `last_sequence` always names a message and `expected_sequence` tests the predecessor.
2. *A clock may be behind.* The floor comes from the median of the replicas' clocks, so a minority of wrong ones has no effect. If most are behind the lost history's last skip, cursors are refused.
   The exactly-once recipe passes no cursors, so it now acknowledges its floor durably before it drops a message, which is refused too.
3. *A marker may be stale.* A volume that has served elsewhere has another chain ID there, but its image has the old one. Markers expire after an hour, which bounds this case and does not remove it.

## Upgrade

Earlier releases wrote no marker, and their upgrade stops all nodes. Their data counts as proven once: if this identity has no marker on the host, the directory has no `chain.id`, and a store was written
within the last hour and since the boot. A restore that resets the file times, on a host without a marker, defeats that. Skipping at every upgrade would have been safe, but would have broken the programs
that the new rule for `expected_sequence` affects, at the moment of the upgrade.

## The marker's location

`/run` needs root, and `XDG_RUNTIME_DIR` is absent for services and is removed at logout. `/tmp` is private to each start under `PrivateTmp`, and read-only in the Kubernetes manifest. `/dev/shm` works in all of these.
Docker gives a restarted container a new one, so the image's default command uses `/tmp`.

## Wrong guesses

- The founder is not always peer 0, so its index cannot tell a first log that the cluster may be an early image.
- Asking the controllers for their markers before a first log gave needless skips in 2 of 1,000 simulated seeds.
- Two scripts that restore a backup seemed to show a loss in 0.3.0, one of them of eight messages. All messages arrived (measured). The scripts counted the documented `lost` gap of each of their eight groups as a fault.
- Marking the founder unproven whenever a leader had no final ID gave needless skips in about 1 of 1,000 simulated seeds. A second voter can lead before that ID commits, and never has the founder's proof. So only a sole voter marked it.
  That gave sequence 1 twice from images that were taken between the second voter and the first log (simulated). A needless skip before the first message harms no program, so any recovery now counts.
- A member's delivery position may rest at the end of a range that the group has yet to skip. A second skip extended that range, and the position then gave a false `lost` gap (simulated). It now moves back to the last event first.
