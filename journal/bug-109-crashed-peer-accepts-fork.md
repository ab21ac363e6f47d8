# Bug 109: A crashed peer accepted a forked directory

**Found by.** A model that tested the known limitations.

**How it showed.** All storage nodes started from images of running nodes, without `cluster recover`. A member had followed the directory further, but was killed before it saved that. It joined the fork, and skipped three new messages.

**Cause.** Within a generation of the controllers, a peer saved its directory only every 1 to 60 s.

**Fix.** In a cluster of up to 64 peers, each version is saved at once. A larger one has enough other peers that have saved a lost version.

**Not fixed.** A peer that has lost `directory.log`, or has seen no version beyond the images, still follows them. Its cursor would have to name its history, which changes the client API.
Skipping sequences at every start of the whole cluster would also do, but gives every member a gap after each ordinary restart.

**Cost.** One small sync per node and directory version in a small cluster.

**Test.** `small_cluster_stores_every_version_of_its_directory` in crates/node.
