# 1453: `cluster upgrade` omitted the peers that had been down for ten minutes

**Found by** a tester, a model, on real nodes.

**How it showed.** The command listed only the new release. After the activation, an absent peer of 0.5.0 exited with 78.

**Cause.** It counted only the peers of the directory, which drops one that is down after ten minutes.

**Fix.** The command adds the controllers' absent peers, and says so if they do not answer. Adding them in the route was built first, and dropped: the dashboard polls it, which would load the leader most while many peers are down. The route still describes only the directory.

**Test.** `absent_peers_count_once_even_if_the_directory_lacks_their_release` in crates/cli. The tester's script takes 11 minutes.

**Cost.** One request to the leader per 160 absent peers, and the command's timeout without a leader.
