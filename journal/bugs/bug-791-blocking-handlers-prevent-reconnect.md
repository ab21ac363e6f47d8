# Bug 791: Blocking handlers kept the Python and TypeScript clients from reconnecting

**Found by.** A model that tested the latest fixes of the client libraries.

**How it showed.** With a backlog and synchronous handlers of 2 s, no ack was replicated after a restart of the node, and the messages expired.

**Cause.** `receive` ran one iteration of the event loop per handler. A reconnect needs over 20, so each handshake timed out until the buffer was empty.

**Fix.** After a handler of over 25 ms, `receive` runs 16 more iterations, which detect a closed socket. Without a connection, it then waits for the result of
one attempt, but no longer than the handler took, and at most 1 s. So buffered events are still returned during an outage.

**Cost.** Those iterations after each long handler. During an outage, buffered events with long handlers take up to twice as long.

**Test.** `client_reconnects_between_long_handlers` in both libraries.
