# Bug 611: Over HTTP, keys that were not UTF-8 overwrote each other

**Found by.** A model that tested the node's API.

**How it showed.** `?key=M%FCller` and `?key=M%F6ller` were saved under one key.

**Cause.** The query's decoder replaces invalid bytes, and keeps an invalid escape as text.

**Fix.** A query with either is refused, as a path is.

**Cost.** A literal `%` in a query must be written `%25`.

**Test.** `query_that_is_not_utf8_is_refused` in crates/cli/tests/interface/http_limits.rs.

**Without the fix.** The test failed without either of the two checks.
