# 1219: The fix of 352 prolonged the pause of shards with deletions

- **Found by** a tester, which is a model.
- **How it showed:** Beside a slow disk, small shards that had had 256 deletions paused for 13.7 to 14.7 s after a host stopped. Before the fix of 352 that was 7.5 to 15.4 s, and without deletions it is 2.4 to 4.4 s (five runs each).
- **Cause:** The primary granted the headroom by the state's size alone. But the backup logs no snapshot whose replay would omit erasures, so it needed a checkpoint, which the rows in the headroom prolonged.
- **Fix:** Both use `can_log_whole_state`. The pause was then 8.9 s, and 3.2 s without deletions (one run each). **The pause itself is open**, as a case of 352.
- **Test:** None of its own, because the ranges of the pauses overlap.
