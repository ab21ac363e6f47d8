# 835: The only storage node kept its old address

**Who found it.** A model that tested the fixes of the transport and the overlay on real processes.

**How it showed.** With `--replicas 1`, the machine's address changed. The node stayed ready, and no member reached it until it was restarted.

**Cause.** Only a node that was not ready [replaced its address](bug-802-link-flap-moves-node-to-bridge.md), and a node with no other primary or controller to ask always stays ready.

**Fix.** Such a node also checks its address from a suspicion until the next pong, and while all other peers are marked down. The script's members are served after 4 s.

**Cost.** Meanwhile, it resolves its seeds and lists its interfaces every 2 s.

**Test.** `test_only_storage_node_follows_a_change_of_its_address` in `tests/availability/test_peer_links.py`.
