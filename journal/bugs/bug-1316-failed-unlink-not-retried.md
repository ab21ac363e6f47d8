# 1316: A segment whose removal had failed stayed until the next start

- **Found by** a model, by reading.
- **How it showed:** In a test in which `unlink` fails for a while, the replaced segment stayed on the disk. It took space, and could have the payloads of deleted messages.
- **Cause:** The error was only logged, at the level `debug`.
- **Fix:** The storage warns, and repeats the removal every 2 s until it succeeds.
- **Test:** `failed_removal_of_a_segment_is_retried` in crates/storage/src/file/tests/faults.rs.
