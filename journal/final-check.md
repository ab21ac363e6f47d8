# The independent check after the speed work

## Method

Someone who wrote none of the code listed the promises, read the changes since ff48511, and ran the black-box test, the simulator,
the model and the planted bugs. After the fixes, all of it was repeated at f3fe098; `docs/testing.md` has those results. The black-box
test lacked the admin rules, other quorums than 5/4, and groups large enough for the repair by multicast. It now has all three.

## Findings

| found by | finding | fix |
|---|---|---|
| Seed 7002218 | A stale, a rolled-back and an empty controller elected a leader, and a sequence was assigned twice | [An empty vote counts only if a rollback is tolerated too](controller-amnesia.md#wrong-guesses) |
| Seeds 7076443, 7088183 | A new subscription repeated `joined`, the shard dropped the interval, and no `left` followed | The member announces the leave of a dropped interval |
| Seed 7216066 | Messages overtook the status of a leave and rejoin, and a new subscription skipped both events | It announces every unconfirmed leave |
| Reading, then a script | A transfer restarts after 15 s, which reset the waiting time. The replacement timeouts of 16 and 64 s were never reached, so a second stalled learner stayed | A stalled learner whose transfer has timed out is reported |
| Black-box runs 91001 and 71508 | Re-replication took longer than 60 s on a busy machine. Every other checkpoint of a learner started before the copy waited for it, and so ran at a low priority: about 2 s against 0.4 s (measured, in 71508) | Normal priority during a copy, and copied messages stored as blocks |

The two parts of the last fix were not measured apart, and only the black-box runs cover the priority. Run 91001 failed once, with
four shards under-replicated for 84 s, and two instrumented runs of 6 minutes did not repeat that. Its cause is therefore inferred:
either of the last two findings explains it. Run 71508 [still fails](blackbox-checks.md#sustained-overload), but later.

Two more seeds reached the limit of the linearizability search, and pass with a higher one: 7060364 at 81da637, and 7350402 at f3fe098.

## Wrong guesses

- *The copy in batches, the lazy replica or the repair by multicast will have lost something.* Neither reading nor any run found a
  defect in them. The one wrong answer came from the election rule, which had not changed.
- *Run 91001 copies slowly because its backlog is large.* Without load, the same data directories restore an erased node in 3 s (measured).
- *A pause leaves the transport's timeouts stretched.* That estimate is zero after 16 s, and the outage took 84 s.
- *Only an erased disk gives an empty vote.* So does a rollback to before the peer's latest enrollment. Its disk shows an earlier ID, so it
  is known to be the one rollback, and needs no operator.

## Changed tests

| commit | verdict |
|---|---|
| 63eb197, half of a large group dead | **Weaker.** The limit was 1.2 multicasts per receiver and is 4.0, since notifications count. The new limit of 3 times the payload per delivery would let every member receive the message twice |
| 63eb197, an ack after a restart | Still fails if the ack is lost. It no longer requires a report that nobody has solicited |
| 261d65e | As strict: the same assertions with twice the peers, or with the former shard ratio |
| 79beb25 | As strict: the old cases remain, and two are added |
| The sizes of a destination set | One byte more is allowed, for the relay seed |
| Pruning in the linearizability search | It only removes states, so it accepts no bad history |
