# Bug 522: A reused session counter was executed on another shard

**Found by.** A model that followed up the leads of the other tests.

**How it showed.** A session used counter 1 for two groups. Both sends were saved unless the groups shared a shard.

**Cause.** Only the shards compared requests, and each sees only its own.

**Fix.** The caller's node remembers the group's hash for each counter from the session's floor on, and refuses another.

**Cost.** 16 bytes per unanswered request, within the shards' limits of 64 sessions and 131,072 results. The node stores nothing on disk, so a counter
that is reused after its restart is still refused only within one shard. Each of the two requests then takes effect once, with its own answer.

**Test.** `session_counter_is_refused_for_a_second_group` in crates/member.

**Why the rest stays.** After a restart, neither the node nor the second shard can tell a reused counter from the retry of a request that the crash has lost, which must be executed. Only the first shard knows.
Asking all shards would let a silent one block every retry. Recording each counter at the node would add an fsync to every send, and fail with an empty disk. Neither was built.
A second model found no other way: the second shard and the restarted node have the same state in both cases, so a refusal needs either a durable write or another shard's answer before each such request.
A file that is written without an fsync would cover only crashes of the process, and would add a system call to each send of a correct client.

Two further options were examined, and not built. Counters in the handover record would cover only orderly restarts. A node that refuses new requests under a session from before its restart would not help either,
because the second request can be marked as a retry.

## Why it is a stated limit

A refusal needs the first request's group, which after a crash only the first shard has. Three more ways to get it were worked out, and none was built.

| Option | Why it fails |
|---|---|
| The client's retry names the first group | The client that reuses a counter is the one that does not |
| Ask all shards, but only for a retry from before the node's start | Those are exactly the retries that sessions exist for. One silent shard would end them all as unknown, in groups whose shards are healthy |
| One shard per session records its counters | Every send would need a commit in two shards |

Each makes correct clients pay with a sync or with their availability, for a client that breaks the protocol. The guarantees therefore promise the refusal only within a shard or a run of the node.
tests/exactly_once/test_session_counters.py demands that refusal, and across two restarts that the second request takes effect at most once and gets its own answer.

A tester (a model) showed it again on 0.5.0. In the test, 20 of 24 reused counters were executed. It is a known issue again, and `test_reused_counter_is_refused_for_another_shard_after_restart_of_its_node` is its expected failure. No new option was found.

## Orderly restarts are fixed in 0.6.0

The counters have moved from the member to `Sessions`, which outlives the peer's instances. An orderly stop writes them to `session.counters`, and every later start reads that file.
It needs neither a sync nor a removal: session IDs never recur, so an old file is only incomplete. The send path does the same work as before, and a stop writes 13 bytes per open counter.
The tests are `test_reused_counter_is_refused_for_another_shard_after_orderly_restart_of_its_node`, and `session_counter_is_refused_for_a_second_group_also_by_the_next_peer_instance` in crates/connection, which replaces the member's test.

**A crash stays open**, for the counters since the last orderly stop. The expected failure now kills the node. Two more options were worked out:

| Option | Why it was not built |
|---|---|
| A ring in a mapped file, which needs no system call | A page fault on a stalled disk would block the event loop of a node that today sends without its disk, and a full one ends the process with SIGBUS. A power loss would still lose it |
| A shard refuses each retry that it does not know from an earlier process, and the client submits it again under a new session | This alone closes the bug without a write. But packages of 0.5.0 and every raw client would then fail the requests that a crash interrupts, which today succeed |
