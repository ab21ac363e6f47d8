# 1015: A start read every marker of the last day

**Found by.** A tester, which is a model.

**How it showed.** With 38,000 markers left by benchmarks, a start took 80 ms of CPU time instead of 15.

**Cause.** Each start searched the runtime directory for abandoned markers.

**Fix.** The modification time of the file `last-cleanup` in that directory records the last search. Only a start an hour later searches again.

**Cost.** One start an hour still reads all markers.

**Test.** `only_one_start_per_cleanup_interval_deletes_abandoned_markers` in crates/node.
