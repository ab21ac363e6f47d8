# 1116: No home site could be created beside 2 million archived former members

- **Found by** a tester (a model), with real nodes.
- **Cause:** Only its row has the name of a former member's deleted group. The check of the prefix reads those rows, and the proposal ended after 8 s whatever the progress.
- **Fix:** A shard reports that its check advances, and the 8 s count from the last such report. The node and the command wait up to a minute. The rows of a group's former members are adjacent, so 64 or more of them are scanned.
- **Rejected:** One row per address, because the hashes of two names can share an address. A bounded summary of the names' prefixes, which random names saturate and the archives of 0.5.0 lack.
- **Test:** The two tests of home sites in tests/large_groups/test_former_members.py. The one with slow reads always failed.
- **Cost:** It needs protocol version 6. The time is still linear. Meanwhile no other namespace, and no group with the prefix, can be created. After a minute the outcome is unknown, and the check goes on.
