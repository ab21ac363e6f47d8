# Bug 746: A member file's comment added its peer

**Found by.** A model that tested the clients.

**How it showed.** `group sync` added the peer of the line `Bob #2024, was ID`.

**Cause.** A `#` with digits and a delimiter was always part of a name, as in `Player #1,ID`.

**Fix.** It is only if the peer starts its column. Otherwise the line is refused as ambiguous.

**Cost.** None known.

**Test.** `line_that_may_or_may_not_list_a_peer_is_refused` in crates/cli.

**Without the fix.** The test failed without the condition on the peer's column.
