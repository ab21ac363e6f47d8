# 843: In a chain of links behind a NAT, a restarted node was sometimes not admitted

**Who found it.** A model that tested the fixes of the transport and the overlay on real processes.

**How it showed.** In 4 of about 100 restarts, the second node of a chain of seven waited for admission for the whole observation of 40 to 75 s.

**Cause.** The node had no directory. Every search then started at the peer of its latest handshake, which could be the chain's end. Not knowing the cluster's size, it also backed off to 30 s.

**Fix.** Half of such searches start at a random recent source. A redirect names the size of its sender's directory, which bounds the backoff as the node's own directory would.
With only the second change, 2 of 4 runs still failed at their first restart. With both, 48 restarts in 12 runs were served within 8 s.

**Cost.** Up to 6 bytes per redirect. While a cluster has under 256 peers, those that join it repeat their requests every 2 s.

**Tests.** `unadmitted_peer_finds_a_route_although_its_latest_handshake_was_with_a_leaf` in `crates/transport/tests/transport/detours.rs`, and
`admission_without_a_directory_backs_off_by_the_peer_count_of_a_redirect` in `crates/cluster/tests/cluster.rs`.
