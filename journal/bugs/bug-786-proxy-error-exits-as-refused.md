# Bug 786: A command exited with 3 at a proxy's error, and took effect

**Found by.** A model that tested the commands.

**How it showed.** `peer revoke` through a reverse proxy got a 504 and reported a refusal. The peer was revoked.

**Cause.** Each answer without a valid proof counted as a refusal by another program on the node's address, although the request had been sent.

**Fix.** An answer without a proof is no answer of the node, so the outcome of a change is unknown, and it is not repeated. A 401 stays a refusal, because the node sends it
without a proof. So does an answer with a wrong proof, which neither the node nor a proxy produces.

**Cost.** A 502 for a request that the proxy never forwarded also exits with 4.

**Test.** `error_of_a_proxy_leaves_the_outcome_of_a_change_unknown` in crates/cli.
