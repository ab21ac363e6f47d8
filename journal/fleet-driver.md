# A driver for a run that cannot be repeated

## Problem

500 machines can be paid for once, for about 14 minutes. Read against that, the driver would have lost the run in these ways:

- Every barrier was an all-to-all exchange in which each machine formed its own list of live machines. One slow machine held all others for the
  set-up timeout, and two different lists made the audit impossible.
- Nothing was written before the last phase, and the only audit came after the ramp that is meant to overload the cluster.
- Every machine polled the controllers until the cluster had settled, and each answer scans all peers.
- A machine started its nodes in a sliding window, so one node in an admission backoff stopped all behind it.
- A machine that was lost before it had created its groups would have failed 0.2% of all sends, against a target of 0.1%.

## Decisions

The rejected options were weighed on paper.

| Question | Chosen | Rejected |
|---|---|---|
| Who ends a barrier | One coordinator, once most machines have voted and no vote has come for a timeout. The next machine replaces it | A fixed schedule, which must allow for the slowest case and so idles in every other |
| A straggler | It finds the decisions in its inbox, catches up during the warm-up, and is awaited again. Its skipped sends are reported | Dropping it, which removes 300 peers and their replicas just before the measurement |
| Its peers in the groups | Identity keys are created and announced before the nodes start. The timed cold start lacks that step | An exchange after the start, which has to wait for the last node of 150,000 |
| Verdicts that survive a collapse | The load pauses for an audit after the half load, the full load and the loss of machines. Every file holds the sum of all shares | An audit under load. It moves about 10 MB per machine (extrapolated), which would reach the p99 |
| Creating groups during the cold start | No. It would change what the cold start measures, and would name members that the directory lacks | |
| The floor's common start time | The drivers agree on it and run the floor as a command | Rounding the wall clock, which idles and fails when commands arrive 30 s apart |

## Checks

Five drivers on loopback ran the whole script. One was paused from before its nodes' start until the load had begun, and the coordinator was
killed under load. All three audits passed, and the paused machine took part in each.
