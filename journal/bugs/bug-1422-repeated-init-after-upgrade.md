# 1422: A repeated `init` failed after the upgrade if `--segment-copies` was below the write quorum

**Found by** a tester, a model, on real nodes.

**How it showed.** The founder's script ended with `invalid --segment-copies`, and with another error after going back to 0.4.0.

**Cause.** `init` validated its options before it looked for an existing cluster, and the node recorded the raised value.

**Fix.** An existing cluster is found first. The record keeps the configured value, which is raised when it is read.

**Test.** `test_repeated_init_accepts_segment_copies_of_fourth_release` in tests/upgrades/test_upgrade_steps.py.

**Cost.** None.
