# Bug 246: A forced recovery gave up running nodes that had moved to new addresses

**Found by.** A model that tested backup and restore.

**How it showed.** Twelve storage nodes were restored on other addresses, with one seed. `cluster recover --accept-data-loss` forced about 20 shards from stale replicas, and lost 35 to 122 saved messages. The other nodes were admitted seconds later.

**Cause.** The command took 2 s without a change as proof that every running node was admitted. But a node repeats its request only every 2 to 10 s, and sent it to two addresses of a rotation in which nearly all were stale.

**Fix.** A storage node also sends each repetition to its first seed, and to the last peer that has answered. Before the command gives up an awaited peer, it waits 6 s, or 15 s from 256 live peers on.

**Cost.** Up to two more datagrams per repeated admission of a storage node. Each such step of a recovery takes 4 or 13 s longer.
A node whose first seed is down, and which no other has answered, still needs the rotation.

**Test.** `storage_peer_repeats_its_admission_to_its_first_seed_and_to_the_peer_that_has_answered` in crates/cluster. The longer wait has no test of its own.
