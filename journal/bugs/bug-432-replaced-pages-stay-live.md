# Bug 432: Replaced pages of archived members stayed on disk

**Found by.** A model that looked for the reason why the fix of bug 420 made `memory_and_disk_stay_flat_while_departed_peers_are_decommissioned` fail.

**How it showed.** The segments of that simulation grew by 13% between its last two quarters, with a limit of 10%. They grew without that fix too, from 470 kB to about 525 kB, and the fix only
moved the compactions. Of the rows that counted as live, only the pages grew: from 12 kB to 20 kB per replica, for a constant number of members.

**Cause.** A page's address is reused. A row was live if its address had any member, so the older rows of the address were too. Only a compaction that reads both rows drops the older one, and a
large segment that seems live is not compacted.

**Fix.** The archive remembers the index of the entry that has put each page, and older rows are dead.

**Cost.** About 30 bytes of memory per page. The index is not stored, so rows that were replaced before a restart and not yet compacted count as live until their page is replaced again.
The replaced rows of a former member still count as live until its locator is dropped, after seven periods at most.

**Test.** `page_is_dead_once_a_later_page_has_its_address` in crates/shard.
