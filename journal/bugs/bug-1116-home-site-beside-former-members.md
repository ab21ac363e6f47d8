# 1116: No home site could be created beside 2 million archived former members

- **Found by** a tester (a model), with real nodes.
- **Cause:** Only its row has the name of a former member's deleted group. The check of the prefix looked up each row by itself, which outlasted the proposal's 8 s.
- **Fix:** **Open.** The rows of a group's former members are adjacent, so 64 or more of them are scanned. One row per address would not do, because the hashes of two names can share an address.
- **Test:** An intermittent expected failure in tests/large_groups/test_former_members.py. It still failed at a load average of 150 on 32 cores.
- **Cost:** None. The time is still linear, and the former members of small groups are still looked up. A fix needs a record of the name of each deleted group with archived former members.
