# Bug 616: Pipelined `show` requests took a gigabyte on storage nodes

**Found by.** A model that tested the node's API.

**How it showed.** 2,000 requests for a group with 30,000 admins made storage nodes grow by up to 1,080 MiB.

**Cause.** The answer lists all admins, and no window counted it.

**Fix.** One copy is no larger than the group itself. Each further request for that group takes 256 KiB of its connection's window, and 512 KiB of the member's window of pages.

**Cost.** About 8 summaries of one group are in flight at a time.

**Rejected.** Charging each request the largest answer, 3.2 MB, which would serialize the summaries of different groups.

**Test.** `pipeline_of_summaries_holds_few_copies` in crates/connection/tests/dispatcher/limits.rs.
