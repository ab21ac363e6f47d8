# Bug 255: Running nodes that a forced recovery had dropped stored nothing after their return

**Found by.** A model that tested forced recoveries.

**How it showed.** Three of five storage nodes were paused or cut off during `cluster recover --accept-data-loss`. After their return the replica target stayed 2, and one failure stopped all sends.

**Cause.** The recovery stops counting absent peers as storage until their next admission, and a process that is still listed needs none.

**Fix.** A storage process from before the restore joins again, as after its removal, once the directory shows it as up and without storage. A drained one is never up.

**Cost.** One restart of the peer within its process.

**Test.** `paused_storage_peers_that_a_recovery_has_dropped_count_again_after_their_return` in testing/sim.
