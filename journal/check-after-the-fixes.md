# The check after the last bug fixes

Models ran these once, on one machine. The fixes of 382 and 650, and the revert for 863, are later than 3d3c143.

| Check | Commit | Result |
|---|---|---|
| The 210 scripts that showed the bugs of 11f5469 | 3d3c143 | Nine do not pass. Two show the known issues 110 and 816. Seven have been [replaced](changed-tests.md), and their replacements pass |
| Records of clients' requests under faults, against the promises | 3d3c143 | 35 of 35 runs pass. They omit the embedded API, most promises of the client libraries, and some limits |
| The black-box test: an upgrade from each release, and 240 s of all faults | 3d3c143 | Pass |
| Fresh simulator seeds | 809a542; 13c89f2 | 12,000 and 3,000 pass |
| The 86 mutants | 809a542 | 81 were caught. One of their seeds found [bug 376](bugs/bug-376-failed-restore-read-spins.md) |

## The surviving mutants

20,000 seeds missed `count-rolled-back-log`, `confirm-flush-without-the-shard` and `decommission-needed-down-peer`, for reasons that were not examined. The scripts of `serve-below-index-floor` and
`absence-notice-is-not-repeated` missed those. Each now names a test that was seen failing with it.

## Leads that were not followed

- `dead_segments_are_freed_on_a_disk_without_a_free_byte` timed out once on a busy machine, and then passed 2,720 times. The cause is not known.
- After a restore, a repeated `init` with a retention that the restore has undone exits with 1, like the rest of bug 249. `init` also refuses an empty volume at `controller/`.
- An upgrade from 0.1.0 exits with EBUSY if `shards/` is a bind mount from the same file system.
- Since the fix of bug 380, a start with long group names and 10 ms per block read took 3.8 s instead of 0.1 s.
- After read errors on all nodes, their CPU load stays high while archived members wait to be read.
- From the code: restoring archived members for a deletion or a purge checks no space, so bug 373 may recur. Subscribers without a client library may still get the gap of bug 166.
