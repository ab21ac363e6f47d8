# Bug 385: Short messages under long names get `storage_full` although nothing is owed

**Found by.** A model that tested the fix of bug 380.

**How it shows.** Three hosts have a quota of 32 MiB. 5,000 groups with history and names of 250 bytes get about 6,000 messages of 10 bytes per second. Once the quota is reached, 20 to 30% of the sends are refused. Nothing is lost.
Of 232,500 sends, 29,000 to 50,000 are refused, against 92,536 under 809a5421 and 930 under 11f5469 (one run each). So it is worse than in the release. A third of the rate passes, and so do names of 80 bytes.

**Cause.** Not established. The segments settle at 90% of the quota, which may leave too little room for compactions.

**Fix.** None was tried, for lack of time. Which earlier fix made it worse is not known.

**Test.** tests/known_bugs/histories/long_name_histories_refuse_sends.py, which is expected to fail.

**Closed** by [dropping no history for a lack of space](../disk-pressure.md). `tests/retention/test_history_on_full_disks.py` runs this workload.
