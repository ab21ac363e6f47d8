# Bug 102: An old disk of a sole voter made the other controllers erase their logs

**Found by.** A model that tested old, copied and foreign disks.

**How it showed.** One disk of five went back to when its node was the only controller, and started before its network. The other four erased their logs.

**Cause.** The image had the final ID, and started a higher generation alone. A dismissal from a higher generation was obeyed without a check of its descent.

**Fix.** A report carries the position of the sender's committed state (`consensus/src/descent.rs`). A leader enrolls or dismisses only a log that its own descends from or has undone.
A sole voter that learns of a larger group's commit which it lacks supersedes its log, deletes its stored directory and restarts.

**Cost.** A report grows by about 20 bytes. A controller log of a fork that nobody has accepted is not replaced until `cluster recover --accept-data-loss`. No stored format changes.

**Test.** `image_of_a_sole_voter_with_the_final_id_rejoins_the_cluster_that_has_grown` in testing/sim/tests/scripted/histories.rs.
