# 1447: A later part of a restore deleted a linked `controller/`

**Found by** a tester, a model, on real nodes.

**How it showed.** The node created that store on the data directory's own volume.

**Cause.** Only part 1 has a controller's log, and the others deleted the whole store, which for a symbolic link is the link.

**Fix.** They delete its files, and the store only if it is a plain directory.

**Test.** `test_later_part_keeps_a_linked_controller_directory` in tests/durability/test_rehearsed_restores.py.

**Cost.** Such a node does not insist on `--seed`, as with a mounted store.
