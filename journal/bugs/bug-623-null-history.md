# Bug 623: WebSocket `update` ignored `"history_ms": null`

**Found by.** A model that tested the node's API.

**How it showed.** The update succeeded, and the history stayed.

**Cause.** The field read null as absent.

**Fix.** Null restores the default, as over HTTP.

**Cost.** None.

**Test.** `null_restores_the_default_history` in crates/frames/tests/codecs.rs.

**Without the fix.** The test failed when null was read as absent.
