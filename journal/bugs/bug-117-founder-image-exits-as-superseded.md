# Bug 117: An early image of the first node exited with 78 instead of rejoining

**Found by.** A model that tested old, copied and foreign disks.

**How it showed.** The image started while the cluster still listed the previous process, and exited with "a newer process has taken over this peer's identity".

**Cause.** It had admitted itself, then accepted the real directory before its controller noticed the fork, and found another incarnation there.

**Fix.** A process that was admitted in a directory without a final ID restarts if a later directory lacks that generation.
The simulator then found an image that led alone for good, because the real controllers had replaced it and no longer contacted it. A sole voter now queries its seeds every 5 s.

**Cost.** Those queries.

**Test.** `process_that_an_image_of_the_founder_has_admitted_restarts_in_the_real_directory` in crates/cluster; `image_of_the_founder_alone_finds_a_cluster_that_no_longer_contacts_it` in testing/sim/tests/scripted/histories.rs.
