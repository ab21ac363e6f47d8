# Bug 619: A thousand idle connections stopped a node's API and storage

**Found by.** A model that tested the node's API.

**How it showed.** At 1,002 connections, `/livez` got no answer, and the storage could open no file.

**Cause.** The node kept the soft limit of 1,024 descriptors, and reserved some only against connections without a token.

**Fix.** The API raises the soft limit, and divides 5/8 of it among WebSockets, HTTP connections and new connections. `monitor.token` leaves a quarter of each kind to the application.

**Cost.** Under a hard limit of 4,096, a node takes 1,024 WebSockets and 256 HTTP connections.

**Test.** `connections_with_a_token_leave_descriptors_to_the_storage` in crates/cli/tests/interface/http_limits.rs.

**Without the fix.** The test failed without the shares of the limit. The raise of the soft limit had no test. `node_raises_its_soft_limit_of_descriptors` is new, and failed without it.
