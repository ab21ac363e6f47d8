# 861: A node that regained its readiness at once kept its old address

**Who found it.** A model, from one failure of `test_node_follows_a_change_of_its_address` in tests/network.

**How it showed.** After its address had changed, a node without storage was marked down every 1.3 s, and was ready again 0.1 s later. After 15 s it still advertised the old address.

**Cause.** The check of the address takes 2 s, and its result counted only if the node was not ready at that instant. A node that can still send has itself marked up at once.

**Fix.** The result counts if readiness has ended at any time since the last check. A node that has never been ready is treated as before, so a start alone changes no address.
With 16 parallel runs of that test per build, the change took 3.9 to 14.3 s before, and one run failed. It now takes 2.4 to 2.5 s, and none failed.

**Cost.** A node whose advertised address is no longer the source of its routes also changes it after a short loss of readiness.

**Test.** `replacement_address_applies_once_after_a_loss_of_readiness_that_has_ended` in crates/node.
