# Bug 113: `cluster up` created a second cluster

**Found by.** A model that tested the operator's tools.

**How it showed.** After the first node's directory was deleted, `cluster up` gave that node a new cluster, and never became ready.

**Cause.** It ran `init` whenever the first node had no identity.

**Fix.** It runs `init` only if no node's directory belongs to a cluster, and starts one that does first, as the seed of the others. The number of nodes follows
from the highest directory that exists.

**Cost.** None.

**Test.** `cluster_up_rejoins_a_first_node_whose_directory_is_gone` in crates/cli.
