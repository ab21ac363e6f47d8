# Bug 136: After a restore, a shared worker's library dropped the gap of saved sends

**Found by.** A model that tested backup and restore.

**How it showed.** A worker had read five messages of a lost history. Three sends from before `cluster recover` expired or were purged, or their gap ended where that of an earlier restore had. The application got no gap for them.

**Cause.** A library dropped a gap at or below what it had read as a repeat, unless it was a `lost` gap with a new end.

**Fix.** That of [130](bug-130-second-subscriber-hides-reused-sequences.md): the library first lowers its position to the fork point.
It also fixes the groups that kept their backlog after a start from images: in 10 of 40, `listen` never acknowledged the reused sequences.

**Cost.** None beyond that.

**Test.** The shared cases of sdk/conformance/test_restores.py.
