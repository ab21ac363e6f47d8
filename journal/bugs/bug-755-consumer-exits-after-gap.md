# Bug 755: The SQLite consumer exited at every start after a gap

**Found by.** A model that followed a tester's lead on the examples.

**How it showed.** After `cluster recover --accept-data-loss`, the consumer exited with "deposits 1 to 226938333203456 are lost", and applied no later deposit.

**Cause.** It neither stored nor acknowledged the gap, so each start received it again.

**Fix.** One transaction advances the cursor and stores the gap in the table `gaps`. The consumer reports it on stderr and continues.

**Cost.** A gap of any reason no longer stops the consumer. Balances that may lack deposits show in `gaps`.

**Test.** `test_consumer_records_a_lost_gap_and_applies_later_deposits` in examples.
