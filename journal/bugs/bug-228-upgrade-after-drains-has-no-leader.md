# Bug 228: After two of five nodes were drained under 11f5469, the upgraded controllers have no leader

**Found by.** A model that tested restores and upgrades.

**How it shows.** The three remaining nodes start with the new executable, and `status` asks for `cluster recover`.

**Cause.** 11f5469 keeps a drained peer as a voter ([bug 204](bug-204-restart-after-drains.md)). After a restart of all of them, five voters need four intact logs.

**No safe fix.** Let d and e be drained, and a, b and c be stopped. In a second run, c, d and e then start under 11f5469, which lets a drained node return. The operator runs the lossless `cluster recover`, and sends are saved.
The three stop, and the disk of c goes back to its earlier state, which the fault model allows. The disks of a, b and c are now the same in both runs. If they served by themselves in the first run,
they would in the second, and lose saved sends. Only the operator can rule that out, which is what `cluster recover` asserts.

The second run was confirmed with processes of 11f5469: c, d and e saved a send without a and b. It needs no return of a drained disk, which the manual has the operator delete.
It also succeeds if d and e only got SIGTERM, and in both cases the directory lists them as storage peers that are down.

**What to do.** The upgrade's first step decommissions drained peers. If it was left out, `cluster recover` loses nothing.

**Test.** tests/upgrades/test_upgrade_steps.py asserts the limit.
