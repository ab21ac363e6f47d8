# Bug 603: An HTTP send whose client had given up followed a later send

**Found by.** A model that checked recorded histories under faults.

**How it showed.** After a pause of the node, members got "second" and then "first", whose `curl` had timed out before.

**Cause.** A request on a new connection was accepted, parsed and submitted after those of open connections, although its socket was already closed.

**Fix.** A request carries a probe of its socket. The event loop, where the order is decided, refuses a change whose client has gone.

**Cost.** A second descriptor per HTTP connection, and one `poll` per change. A client that closes its sending side before the answer may get no effect.

**Rejected.** Checking in the HTTP handler: the client can leave, and send again, between that check and the submission.

**Test.** `change_of_an_http_client_that_has_gone_is_refused` in crates/connection/tests/dispatcher/order.rs, and `send_whose_client_has_gone_does_not_follow_a_later_one` in crates/cli/tests/interface/http_limits.rs.
