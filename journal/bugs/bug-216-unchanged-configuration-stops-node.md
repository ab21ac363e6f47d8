# Bug 216: An unchanged configuration stopped a replaced node

**Found by.** A model that tested the operator's tools.

**How it showed.** After `cluster settings --retention`, a node with a new disk exited, because its configuration still had the first period.

**Cause.** A node without `settings.json` took every difference from the cluster for an edit.

**Fix.** Without a record, another retention is only a warning, because that is the one setting that can change. The record then holds the accepted
configuration, so a later edit is still an error.

**Cost.** A wrong retention in a new node's configuration, which has no effect, is no longer fatal.

**Test.** `unchanged_configuration_stays_valid_after_the_retention_has_changed` in crates/cli.
