# Bug 250: A forced recovery gave up running nodes whose seed name had several addresses

**Found by.** A model that tested the fix of [bug 248](bug-248-first-seed-is-down.md).

**How it showed.** Twenty storage nodes were restored on new addresses, with one seed name for a stopped and a running node. The recovery lost up to 51 messages that running nodes held.

**Cause.** The node counted the names of `--seed`, and sent each request for admission to that many addresses.

**Fix.** Each resolution counts the given addresses. A request goes to 32 of them, and more are asked in turn.

**Cost.** Up to 32 datagrams instead of eight per request for admission of a storage node.

**Test.** `every_address_of_a_name_is_a_given_seed` in crates/node, and `storage_peer_asks_more_given_seeds_than_the_limit_in_turn` in crates/cluster.
