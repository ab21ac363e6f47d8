# Bug 157: A lost history kept serving if the recovered nodes had moved (partly fixed)

**Found by.** A model that fixed [bug 144](bug-144-absent-majority-resumes-lost-history.md), of which this is a remainder.

**How it showed.** One of five nodes was recovered on a new address. The other four started behind a partition. 20 s after its end, they had not rejoined.

**Cause.** Their leader asked only at the recovered node's old address, and the recovered cluster no longer counted them as storage.

**Fix.** Only the recovered side knows the other's addresses, but its ping would let a rehearsal replace a healthy cluster, as in [bug 147](bug-147-rehearsal-undoes-healthy-cluster.md).
So in each ring round, each of its controllers sends one dropped peer a `FindSuccessor` with the position of the restore, which starts no fetch. A storage peer that has lacked the sender since before
its controllers' generation then asks the question of [bug 158](bug-158-leader-contacts-rehearsed-restore.md) at that address. The condition for replacing a history is thus the same, whatever the address.

The lost history's last saved send followed the partition's end by 0.5 to 1.8 s in five runs (measured), with and without either a decommission of the four or a restart of the recovered nodes.
The scripts of 147 and 158 pass. So did five rehearsals whose network was later joined to the healthy cluster's: of one backup or all five, and with a node that was absent since the backup or retired after it.

**Cost.** One message per round and controller, until the dropped peers return or the controller restarts. It also goes to the addresses of decommissioned peers.
158's limit now holds on any address: if the last disk of an absent node is recovered with too few others for the replica floor, that copy replaces the cluster once it reaches it.
An image counts as the last disk if the controllers have started no generation between it and the node's last admission.

**No fix exists for a restore of an earlier backup.** Compare two runs. In the first, a site is believed lost, its backup is restored elsewhere, and the site returns. In the second, the site has a power failure
while the same backup is rehearsed elsewhere. Disks, commands and messages are equal. Whatever ends the old history in the first run ends the healthy cluster in the second.
Making it only refuse sends would let each rehearsal that reaches it cause an outage, so that was not built.

**Also open.** If the recovered nodes have moved, and restart after their directory has removed the dropped peers, neither side has an address of the other. Keeping those would change a stored format.
A controller also remembers only 64 absent peers.

**Test.** `moved_recovered_node_shows_its_version_only_to_a_history_that_lacks_it_since_its_last_disk` in crates/cluster.
tests/known_bugs/recoveries/moved_recovered_nodes_stay_apart.py shows the case with the restart, and is expected to fail.
