# Bug 112: A Kubernetes founder with a new volume created a second cluster

**Found by.** A model that tested the known limitations.

**How it showed.** The founder lost its volume while the ConfigMap existed. It became ready in a new cluster, which the next empty pod joined.

**Cause.** The pod ran `init` at each start, and `init` asked nobody.

**Fix.** `init` sends a hello with a random cluster ID to each seed, and exits with 3 if one refuses it, which only a node of a cluster does. The manifest lists
all five pods as seeds and passes `--wait-for-seeds`, so the founder creates a cluster only after the other four have answered that they have none.

**Rejected.** A one-time step outside the pod's command. It would have to write to a volume that only the pod mounts.

**Cost.** The first start needs all five pods. `init` takes 2 s longer if a seed is silent, and outside the manifest it then cannot tell. No format changes.

**Test.** `test_pods_start_from_nothing_and_again_after_all_have_stopped[listcast-0]` in deploy; `init_creates_no_cluster_beside_that_of_a_seed` in crates/cli.
The manifest ran as local processes, and not in Kubernetes.
