# Bug 601: Clients without a token exhausted a node's memory

**Found by.** A model that tested the node's API.

**How it showed.** 64 connections with an incomplete body for `/healthz` made a node grow by 995 MiB.

**Cause.** A route without a body buffered up to 16 MiB, only to check that it was `{}`.

**Fix.** Such a route reads at most 1 KiB. A connection's own buffer, which could reach 400 KB, is limited to 32 KiB.

**Cost.** The head of a request is limited to 32 KiB.

**Test.** `body_of_a_probe_is_refused_before_it_is_complete` in crates/cli/tests/interface/http_limits.rs.

**Without the fix.** The test failed with a limit of 16 MiB. The limit of a connection's buffer had no test. `head_of_a_request_is_refused_at_its_limit` is new, and failed without it.
