# Bug 627: The WebSocket refused `self` in `set_admin` and `groups`

**Found by.** A model that tested the clients, commands and examples.

**How it showed.** Both got `invalid_request`, unlike their routes.

**Cause.** Those operations have no value for the caller, and the decoder did not know the local peer.

**Fix.** The decoder takes the local peer's ID.

**Cost.** `json::decode_command` has a second parameter.

**Test.** `self_names_the_local_peer` in crates/frames/tests/codecs.rs.

**Without the fix.** The test failed when either `set_admin` or `groups` did not resolve `self`.
