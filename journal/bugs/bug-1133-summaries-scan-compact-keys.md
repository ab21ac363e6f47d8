# 1133: Each summary of a compact group visits every key (open)

- **Found by** reading, after [1130](bug-1130-summaries-scan-members.md), and repeated with real nodes.
- **How it shows:** 1,000 `show` calls for a compact group with 150,000 keys took 5.6 s. A page of members builds the same counter.
- **Cause:** `create_lag_counter` lists the stored messages, so that it can count those in any range.
- **Why it is open:** It was found too late for a change that the simulator could still check, and no fix was tried. Starting at the first span would help only groups in which nobody lags. A fix needs counts of the stored messages by range, such as one per part.
- **Test:** `test_summary_visits_no_key` in tests/large_groups/test_compact_summaries.py, an expected failure.
