# 1004: A busy shard's new primary stays overloaded

- **Found by** [the run of the full fleet](../fleet-time.md).
- **Cause:** In simulation, its key agreements with tens of thousands of peers saturate it.
- **Fix:** **Open,** and not attempted.
- **Test:** None. It appears to need more peers than one machine can run.
