# The full fleet

All figures are measured on virtual machines. `journal/release-0.1.0/fleet.md` has the results, and `fleet-start.md` the changes to the start.

## The shape of the run

100 machines could not meet the load target, for a known reason: a delivery costs about twice the CPU time that is left for
it. The full run was to show what only size shows, within a fixed number of core-hours.

| Option | Outcome |
|---|---|
| 1,000 machines of 2 cores | Not run. Starting them would have taken about half of the time available, and beyond 256 machines the tunnel delays a first packet by up to seconds |
| 250 of 8 cores, the reference's total | Not run. About 16 minutes, with no second attempt, for a start that had never been tried |
| **250 of 4 cores, 600 nodes each** | Chosen. 15 minutes and 254 core-hours, with enough left for a second attempt, which was not needed |

The price is density. Pings and directory changes cost per process, so a delivery takes 894 µs of node CPU against 634 µs at 150
nodes a machine, at the same 50 sends/s per machine.

## What broke at each size

| Size | What broke | What fixed it |
|---|---|---|
| 12 machines, 7,200 nodes | The applications ran up to 15 s behind their schedule once a machine saturated | The nodes run at a lower priority. The applications are one process against 600 |
| The same | Creating groups marked healthy peers down | `--create-concurrency` now holds below one per node, and verdicts wait under overload (`failure-detection-under-overload.md`) |
| 12 machines, 28,800 nodes | The start had not ended after 8 minutes | Catch-up on the host, and a longer history |
| 70 machines, 42,000 nodes | The hypervisor took 41% of one machine for a few seconds. It then stayed saturated for 50 s at 60,000 datagrams a second, while its peers were marked down and came back 1,100 times per 10 s | The deferred verdicts. Each return makes about 200 primaries send a status, which probably kept the machine starved; that was read in the code, not traced |
| 18 machines | The p99 under churn was four times that without | Pacing the directory's multicast |
| 97 machines | A large group's p99 was 770 ms under churn | `large-group-relays.md` |
| 100 machines, three sites | A site needs 29 s to come back after a cut of 24 s | Not fixed |
| 250 machines | Under churn, the last of 40,000 members takes up to 16 s | The wait that prevents a fetch storm also holds back a member that is alone in missing a message. [Fixed later](large-group-repair.md#a-few-members-behind), in the simulator only |
| 250 machines | Restarts download the directory 38 times a second | Not fixed. A copy on disk would need only the deltas |
| 250 machines | The controllers' leader lost its majority twice, probably on saturated machines | Not fixed. Sends do not depend on it |

The benchmark itself would have lost the run in three ways: it waited the whole set-up timeout for a dead machine, it gave up
unless every node saw the exact peer count, and it wrote nothing before the audit had ended.

## Wrong guesses

- That the idle machines' 10% of system time was ours. A profile showed a kernel thread of the platform, which walks the
  executable's pages once per process that maps them.
- That the sparse changes would carry over whole. They gained 20% on a busy machine. On four idle ones, the median rose from
  2,940 to 3,330 deliveries per CPU-second at 500 sends/s and not at all at 1,200, and only the new build had link-time
  optimization, which is worth 8 to 15% by itself. Context switches per send did fall from 42 to 36, and fsyncs from 4.6 to 3.6.
