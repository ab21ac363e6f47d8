# 808: A node that started beside a container bridge stayed unreachable

**Who found it.** A model, testing the documented caveats on real processes.

**How it showed.** Only `docker0` had an address at the start. The node advertised it for good.

**Cause.** That of [802](bug-802-link-flap-moves-node-to-bridge.md).

**Fix.** That of 802: once a route to a seed has another source address, the node joins again with that.

**Cost.** None.

**Test.** `bridge_address_is_valid_only_until_another_has_a_route_to_a_peer` in `crates/node/src/address.rs`, and `test_node_corrects_the_address_that_it_chose_before_its_network_was_up` in `tests/availability/test_peer_links.py`.
