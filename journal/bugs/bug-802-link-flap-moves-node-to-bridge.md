# 802: After a link flap, nodes advertised a container bridge's address

**Who found it.** A model, testing assumptions about addresses on real processes.

**How it showed.** Five nodes on `0.0.0.0` lost their address for 10 s. All then advertised 172.17.0.1, and none saved a send again.

**Cause.** `find_replacement_address` took the only remaining interface, and kept any address that an interface had.

**Fix.** While a node is not ready, its address is valid if it is the source of a route to a seed or a peer on another machine. With no such route, the address is kept.
The peers come from the directory too, because the first node has no seed. A node that is ready never changes its address.

**Cost.** None.

**Test.** `address_that_no_interface_has_is_kept_while_no_peer_has_a_route` in `crates/node/src/address.rs`, and `test_nodes_keep_their_addresses_through_a_link_flap` in `tests/availability/test_peer_links.py`, which fails on 11f5469.
