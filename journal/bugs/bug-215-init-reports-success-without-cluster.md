# Bug 215: `init` reported success without a cluster

**Found by.** A model that tested the operator's tools, and one that tested the storage.

**How it showed.** After an `init` that was killed or met a full disk, the next one said "already initialized", and the node waited forever.

**Cause.** `identity.key`, the first file of `init`, counted as a finished one.

**Fix.** Only `cluster.id`, the last file, counts. `init.unfinished` exists while `init` runs, and lets the next one start over unless a node has run since. Any
other used directory is an error.

**Cost.** One more temporary file. A directory with only `identity.key` is now an error, where it was a success without an effect.

**Test.** `init_succeeds_only_if_the_directory_then_belongs_to_a_cluster` in crates/cli.
