# Bug 243: `cluster recover` recovered nothing while peers started and stopped

**Found by.** A model that tested the operator's tools.

**How it showed.** With one `--no-storage` node stopping or starting per second, every `cluster recover --accept-data-loss` exited with 4 after 20 s.

**Cause.** The command takes a step that may lose data only after 2 s without a change of the status, so that every running disk has been admitted. The number of all live peers counted as such a change.

**Fix.** Of the peers, only a new maximum of the live storage hosts counts.

**Cost.** None.

**Test.** `churn_leaves_the_summary_stable_and_a_further_storage_host_does_not` in crates/node; tests/availability/test_forced_recovery.py.
