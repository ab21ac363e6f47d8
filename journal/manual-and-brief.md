# Where the manual differed from the brief, or from itself

A review of 11f5469 listed 20 differences. A model compared each with the README and docs/ again at a979002, by reading.

| Row | Difference | State | Reason | Stated in |
|---|---|---|---|---|
| D1 | A gap without 24 h offline | Stated | A running member that never acks would fill the disk for all groups. A shorter period, a purge and a forced recovery are explicit requests | guarantees.md, promise 5 |
| D2 | A compact group skips values without a gap | Stated | That is its purpose, and it is off by default | Promise 5, with a link to groups.md |
| D3 | A recovery or restore undid saved operations silently | Partly gone | Members now get a `lost` gap, and an undone join gives `long_absence` if its node recalls the group. Quorums must overlap in a true log, so a second rolled-back disk stays outside the model | guarantees.md, fault model and forced recovery; known issues 109, 130 and 144 |
| D4 | `long_absence` replaces an ended membership's gap, and could be missed | Partly gone | The miss is fixed. The replacement stays, or peers that never return would take unbounded space | Promise 7 |
| D5 | Exactly once needs the application's help | Stated | No node can commit an ack together with the application's effect | After the promises, with a link to the recipe |
| D6 | Membership counts at an instant within the send, not at its acknowledgment | Stated | A join can complete while the acknowledgment is on its way. Promise 1 now agrees with the group's order | Promise 1 |
| D7 | `unknown` beside `refused` | Partly gone | Writes to a silent shard are now refused. A transmitted call with a lost answer must stay unknown | Promise 4; the order of a retry after the promises |
| D8 | The peak load is not met | Open | No speed work was done | Known issues; performance.md |
| D9 | The README named one cause of a gap | Gone | It names purges and forced recoveries too. An `acknowledged` gap covers no missed message | README |
| D10 | A dormant member's messages go before their period ends | Stated | It has been offline for eight periods, so the brief allows the gap. The two pages now agree | Promise 5, with a link to groups.md |
| D11 | Recovery without an operator has exceptions | Partly gone | The isolated peer is fixed (bug 813). A quorum and a spare host are necessary | README; guarantees.md, recovery rule |
| D12 | Concurrent drains did not end | Gone | That was [an error of the simulator](fleet-check.md#open). The leader also orders drains now (bug 213) | |
| D13 | A founder could start a second cluster | Partly gone | Fixed for a lost volume (bug 112). An early image of the first node still can | guarantees.md, fault model; known issue 110 |
| D14 | An outsider gets a reply, and can drop waiting frames | Open | [No fix exists](bugs/bug-816-replayed-hello-gets-reply.md) for the reply, and the promise is unchanged. The threat model lets an outsider drop datagrams | Known issue 816; wire-format.md |
| D15 | A decommissioned peer left no record, but was refused | Stated | The controllers keep its ID, and the manual no longer says that no record remains | operations.md, decommissioning |
| D16 | A member can read history from before its join | Stated | A history is for later members | Promise 3 |
| D17 | Acknowledged messages are readable without a history | Gone | The README now speaks of messages that every member has acknowledged, and excepts a compact group's values | README, limits |
| D18 | A result can arrive after its timeout | Stated | On a raw WebSocket, TCP orders results behind unread events. Client libraries have their own timer | Promise 4 |
| D19 | Keys of 0.1.0 are not compared | Partly gone | Fixed where the payload still exists | Known issue 212 |
| D20 | Two counters had the names of `/v1/status` | Gone | The manual has their names in `/metrics` | disk-format.md |

## Data from before an upgrade

The remainders of bugs 501 and 513 showed on real processes, and are fixed. Those of 210, 212, 506, 516 and 525 showed too, and are the known
issues 212 and 516. For 210, 212 and 525, the earlier release did not store what a fix needs. 506 and 516 could be fixed by reading all keys and archived
rows at the upgrade. That was not tried: both behave as under 11f5469, and end with the retention period.
The remainder of 511 needs a session's call in flight across the upgrade, beside a group with the same 32 hash bits. It was not run.
