# Where the manual differed from the brief, or from itself

A review of 11f5469 listed 20 differences. Each was either a bug, or has a reason and is now stated once.

| Row | Difference | Decision | Stated in |
|---|---|---|---|
| D1 | A gap without 24 h offline | Kept. A running member that never acks would fill the disk for all groups. A shorter period, a purge and a forced recovery are explicit requests | Promise 5 |
| D2 | A compact group skips values without a gap | Kept. That is its purpose, and it is off by default | Promise 5 |
| D3 | A recovery or restore undid saved sends silently | Code fixed: members get a `lost` gap. A second rolled-back disk stays outside the model, because quorums must overlap in a true log | Fault model |
| D4 | `long_absence` replaces an ended membership's gap, and could be missed | The miss is fixed. The replacement stays, or peers that never return would take unbounded space | Promise 7 |
| D5 | Exactly once needs the application's help | Kept. No node can commit an ack together with the application's effect | After the promises |
| D6 | Membership counts at an instant within the send, not at its acknowledgment | Wording corrected. A join can complete while the acknowledgment is on its way | Promise 1 |
| D7 | `unknown` beside `refused` | Code fixed: writes to a silent shard are refused. A transmitted call with a lost answer must stay unknown | Promise 4 |
| D8 | The peak load is not met | Open | Known issues |
| D9 | The README named one cause of a gap | It names the others | README |
| D10 | A dormant member's messages go before their period ends | Kept, and added to the promise. It has been offline for eight periods, so the brief allows the gap | Promise 5 |
| D11 | Recovery without an operator has exceptions | A quorum and a spare host are necessary. The README now names both | Recovery rule |
| D12 | Concurrent drains did not end | The leader now orders them (bug 213). The simulation that showed it was not repeated for this review | Operations |
| D13 | A founder could start a second cluster | Code fixed for a lost volume (bug 112). An early image of the first node is a separate case | Fault model |
| D14 | An outsider gets a reply | [No fix exists](bug-816-replayed-hello-gets-reply.md) | Known issues |
| D15 | A decommissioned peer left no record, but was refused | Code fixed: the controllers keep its ID | Operations |
| D16 | A member can read history from before its join | Kept, because a history is for later members. Added to the promise | Promise 3 |
| D17 | Acknowledged messages are readable without a history | Wording corrected: only a history keeps them | README |
| D18 | A result can arrive after its timeout | Kept for a raw WebSocket, where TCP orders results behind unread events. Client libraries have their own timer | Promise 4 |
| D19 | Keys of 0.1.0 are not compared | Code fixed where the payload exists (bug 212) | Known issues |
| D20 | Two counters had the names of `/v1/status` | The manual has their names in `/metrics` | Disk format |

## Data from before an upgrade

The remainders of bugs 501 and 513 showed on real processes, and are fixed. Those of 210, 212, 506, 516 and 525 showed too, and are the known
issues 212 and 516. For 210, 212 and 525, the earlier release did not store what a fix needs. 506 and 516 could be fixed by reading all keys and archived
rows at the upgrade. That was not tried: both behave as under 11f5469, and end with the retention period.
The remainder of 511 needs a session's call in flight across the upgrade, beside a group with the same 32 hash bits. It was not run.
