# 1407: A node that missed an activation kept and spread a directory without tokens, kicks and namespaces

**Found by** a tester, a model, on real nodes.

**How it showed.** A node of 0.4.0 was cut off during the activation, downloaded a snapshot, stored it without its tenancy, and exited. Release 0.5.0 then loaded that file and served it to new peers.

**Cause.** A release drops the tagged fields that it does not know, and the snapshot kept its version and its hash.

**Fix.** Once version 6 is active, a snapshot names its encoder's newest protocol version. Earlier releases drop that field too, so their copies are refused, on disk and from the network, whatever fields later versions add. For a directory that is already damaged, the activation carries the controllers' tenancy revision. A peer with a lower one refuses that delta, and a repeated request that crosses an activation gets a snapshot. So an outdated process also learns of an activation whose deltas it cannot decode.

A snapshot that earlier releases cannot decode was rejected: a cut-off process learns only from the directory that it must exit. Discarding every stored directory at the upgrade was rejected too, because the next download may come from a damaged neighbor.

**Test.** tests/upgrades/test_missed_activation.py, and `snapshot_that_an_earlier_release_has_encoded_after_an_activation_is_refused` in crates/directory.

**Cost.** One field and one change of the directory. A directory that 0.4.0 has damaged stays so until version 6 is activated.
