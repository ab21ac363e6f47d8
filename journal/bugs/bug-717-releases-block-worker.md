# Bug 717: Adding a worker blocked one that had many groups

**Found by.** A model that tested the clients, commands and examples.

**How it showed.** With 300,000 groups, a Python worker's event loop stopped for over 20 s.

**Cause.** Each release scanned and copied the whole buffer of events, in all three libraries.

**Fix.** A release only notes its group. One pass drops the events of all noted groups before the buffer is next used.

**Cost.** None.

**Test.** `test_many_releases_scan_the_buffered_events_once` in sdk/python/tests. The other two libraries have the same change, and no test of its cost.

**Without the fix.** The test failed when each release scanned the buffer.
