# The model of groups in CI

**Problem.** A tester's reference model had found six bugs, but followed the code where that differed from the manual. After their fixes, 29 scenarios of a 60 s run failed, and nobody knew which failures were bugs.

**What the failures were.** All that were examined came from intended changes.

| Failure | Cause |
|---|---|
| Sequences, pages and counts off by one | The deletion of a current value appends its key's removal |
| `max_bytes` exceeded, once by 73,979 bytes of 6,645 | The limit had been lowered below what the group must keep, and the send was the removal of a value, which every group takes |
| Lags of the seed 3300034 | A purge now spares only the predecessor's messages (1606). In its other runs, a dormant member was owed what a history had kept (1616) |

**Changes.** The model now demands that a refused send drops nothing, that `max_bytes` drops only the oldest history and at most a 64th more, and that `show` names every holder. It has a persistent MQTT session, a namespace with a quota, and decommissions. A round has a fixed number of operations instead of a duration, so a seed repeats its scenarios.

**What it leaves out.** It cannot tell which absent members are dormant, so it ends a history before an expiry that concerns one. Observing their lags instead would make it follow the code again. The device only subscribes, and only in scenarios without hundreds of members. Operations do not overlap within a scenario.

**Runs,** measured on a saturated machine. CI's seed passed seven times, in about 33 s each. Two runs with faults of members (44,000 calls) and one with all faults (18,000 calls) passed. Earlier runs had 13 failures, all of them errors of the model. No bug of the product was found.

**The fixes of acks** that came with it (1707, 1730, 1813) were timed against the build before them, in three alternating runs of `listcast bench --rate 4000 --nodes 5`: 181 to 322 µs of CPU time per send, against 205 to 287. The machine was too busy to show a difference.
