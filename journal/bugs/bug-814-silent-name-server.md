# 814: No name resolved while the first name server was silent

**Who found it.** A model, testing real processes against the published failures of other systems.

**How it showed.** A new node never found its seeds, and one with `--advertise NAME` exited at every start, although `getent` resolved the names.

**Cause.** The node abandoned a lookup after 5 s, which is when the resolver turns to the second server.

**Fix.** A lookup has only the resolver's timeouts: any fixed one is too short for some number of servers and search domains. A start still proceeds after 5 s if it has another address to join through.

**Cost.** While all name servers are silent, a start that needs a name fails or proceeds only after the resolver's timeouts, 10 s per server by default.

**Test.** `tests/availability/test_name_lookups.py`. `slow_seed_is_skipped_only_by_a_start_that_has_another_address` in `crates/node/src/address.rs` covers the start. With the fix undone, both failed.
