# Reminders during the repair of a large group

**Problem.** Seed 1 of `large_group_that_is_behind_is_repaired_by_a_few_multicasts` made 103 fetches against a limit of 100, and
the limit was raised. It is restored. Five of 60 seeds exceeded it, so seed 1 had passed by chance.

**Cause.** A trace of the primary showed that every burst of fetches followed a reminder. The report timeout ran from the send,
but a message whose sender died leaves only with the repair, up to 700 ms later. So the primary reminded members whose reports were
not yet due. A reminder has two effects:

- It names the newest sequence, so the member fetches the messages that the next repair would bring (42 fetches with seed 1).
- A status makes the member's ack a late one, which it confirms with a fetch 2 s later (61 fetches with seed 1).

**Decision.** A repair for all members restarts the report timeout, as a new message does. Each member that gets the repair reports,
and fetches any earlier hole, so the repair does the work of a reminder.

All figures are simulated, with `listcast-sim fleet large-faults --members 500 --faults dead-senders --dead-senders 20 --peers 600
--groups 200 --rate 100 --peers-per-shard 64 --seed N`.

| Variant | Seeds | Fetches: mean | Most | Runs above 100 | Most repairs | Most bytes per delivery |
|---|---|---|---|---|---|---|
| Before | 1 to 60 | 45.6 | 221 | 5 | 12 | 5,997 |
| A repair restarts only the timeout of its own messages | 1 to 24 | 12.2 | 163 | 1 | 11 | 4,933 |
| **A repair restarts the group's timeout** | 1 to 60 | **2.8** | **33** | **0** | **6** | **4,833** |

The second variant failed when many reports of the first message were missing: that reminder was due, and still named messages
that awaited their repair.

**Cost.** The median time to the last member, averaged over the seeds, rose from 726 to 730 ms, and by 136 ms with the worst seed:
the needless fetches had delivered some messages early. A member that misses the last repair is reminded one report timeout after
that repair, instead of after the send.

**A wrong guess.** The shorter hole delay (14875be4) and the slower requests for admission (580f464a) were suspected. The trace
points to neither. They were not reverted one by one.
