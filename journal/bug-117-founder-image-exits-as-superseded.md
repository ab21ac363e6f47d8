# Bug 117: An early image of the first node exited with 78 instead of rejoining

**Found by.** A model that tested old, copied and foreign disks.

**How it showed.** The image started while the cluster still listed the previous process, and exited with "a newer process has taken over this peer's identity".

**Cause.** It had admitted itself, then accepted the real directory before its controller noticed the fork, and found another incarnation there.

**Fix.** A process that was admitted in a directory without a final ID restarts if a later directory lacks that generation.

**Cost.** None.

**Test.** `process_that_an_image_of_the_founder_has_admitted_restarts_in_the_real_directory` in crates/cluster.
