# 1112: Restarts of other edges postpone a dead edge's wills

- **Found by** a tester (a model), with real nodes. With 500,000 device records and four restarts a second, 6 of 60 wills were missing after 45 s.
- **Cause:** Each departure of an edge restarted the scan of the records.
- **Fix:** A running scan ends, and another follows it at once.
- **Test:** `frequent_requests_let_a_scan_end_and_repeat_it` in crates/shard.
- **Cost:** None.
