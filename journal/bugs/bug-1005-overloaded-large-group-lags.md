# 1005: The last member of an overloaded large group waits 12 to 19 s

- **Found by** a tester (a model), with real nodes. The sends were acknowledged meanwhile.
- **Cause:** Members fetched their holes one by one, the fan-out window overrated their progress, and roles kept moving. See [the trace](../large-group-overload.md).
- **Fix:** Those causes are fixed, which cut the last member's median from 10 to 18 s to 2.5 to 7.3 s. **Open,** because its p99 is still 7 to 18 s.
- **Test:** The window's unit tests, `direct_answer_makes_the_other_holes_of_a_very_large_group_due_at_once` and its neighbors, and those of slowness.rs. An expected failure in tests/overload/test_busy_hosts.py shows the rest.
- **Cost:** A lagging group's sends are refused sooner.
