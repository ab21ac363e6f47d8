# Bug 771: The SQLite consumer ignored a `lost` gap below its cursor

**Found by.** A model that tested the client libraries and the examples.

**How it showed.** Restored nodes saved a deposit under a sequence that the consumer had applied in the lost history. The node reported it as a gap, but the table `gaps` did not list it.

**Cause.** `record_gap` took every gap that did not advance the cursor for a repeat.

**Fix.** A `lost` gap is recorded unless a stored gap covers it.

**Cost.** A scan of that table per gap.

**Test.** examples/test_consumer_restore.py.
