# Bug 109: A crashed peer accepted a forked directory

**Found by.** A model that tested the known limitations.

**How it showed.** All storage nodes started from images of running nodes, without `cluster recover`. A member had followed the directory further, but was killed before it saved that. It joined the fork, and skipped three new messages.

**Cause.** Within a generation of the controllers, a peer saved its directory only every 1 to 60 s.

**Fix.** In a cluster of up to 64 peers, each version is saved at once. A larger one has enough other peers that have saved a lost version.

A member that had lost `directory.log`, or a part of it, still followed the fork. Its position is the one part that no other peer can supply, so it is now also in `directory.position`,
and the peer asks for admission with the later of the two. A peer that has only its identity left gets `long_absence`.

A member that has seen no directory version beyond the images checks its positions, and those in `delivery.position`, against the shards' [fork points](bug-126-running-member-follows-images.md).

A running client library [names the history of its positions](bug-130-second-subscriber-hides-reused-sequences.md), and needs no such record.

**No fix.** A cursor that is a bare number still skips if its member has no record of any lost delivery: its own directory is an image too, or it crashed before the first write of `delivery.position` after them. That write follows the delivery, and is not synced.
On a loaded machine, a SIGKILL some milliseconds after the first lost delivery went unnoticed in 1 of 15 runs.
Take two runs. In one, it received three messages that the images lack. In the other, the images are current, and its application has since read three new messages through a history page.
Every disk, the `cluster_id` and the cursor 3 are the same, but only the first run may give a gap. Telling them apart takes a cursor that names its history, which programs of 11f5469 do not have. A sync
before each delivery would cover only the crash. Skipping at every start of the whole cluster gives each member a gap at an ordinary restart.

**Cost.** Two small syncs per node and directory version in a small cluster, and one more file.

**Test.** `small_cluster_stores_every_version_of_its_directory` and `peer_without_its_stored_directory_refuses_restored_controllers` in crates/node; tests/exactly_once/test_cursors_after_images.py; sdk/conformance/test_restores.py.
tests/exactly_once/test_cursors_after_images.py shows the rest, and is expected to fail.
