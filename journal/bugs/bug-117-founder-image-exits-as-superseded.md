# Bug 117: An early image of the first node exited with 78 instead of rejoining

**Found by.** A model that tested old, copied and foreign disks.

**How it showed.** The image started while the cluster still listed the previous process, and exited with "a newer process has taken over this peer's identity".

**Cause.** It had admitted itself, then accepted the real directory before its controller noticed the fork, and found another incarnation there.

**Fix.** A process that was admitted in a directory without a final ID restarts if a later directory lacks that generation.
The simulator then found an image that led alone for good, because the real controllers had replaced it and no longer contacted it. A sole voter now queries its seeds every 5 s.

**Cost.** Those queries.

**Test.** `process_that_an_image_of_the_founder_has_admitted_restarts_in_the_real_directory` in crates/cluster; `image_of_the_founder_alone_finds_a_cluster_that_no_longer_contacts_it` in testing/sim/tests/scripted/histories.rs.

## The other order

The same exit came in 4 of 58 restores of release 0.5.0 on a loaded machine (measured). A trace showed that the real directory had arrived in the iteration in which the image's controller committed the admission.
The process then never saw itself in the image's directory, so it had no generation to compare. It now ignores an admission by its own controller that its directory contradicts, and asks again: 0 of 80 restores failed.
The test is `admission_by_an_image_of_the_founder_is_ignored_after_the_real_directory`.
