# Bug 220: A repeated `init` failed after a change of the retention

**Found by.** A model that tested the operator's tools.

**How it showed.** After `cluster settings --retention` and a restart, `init` with its first options exited with 1.

**Cause.** The node overwrote the record with which `init` compared its options.

**Fix.** The record keeps the retention of `init` under a key of its own. A repeated `init` may have that one or the node's last one, and any if `init` did not
record one.

**Cost.** One more key in `settings.json`.

**Test.** `unchanged_configuration_stays_valid_after_the_retention_has_changed` in crates/cli.
