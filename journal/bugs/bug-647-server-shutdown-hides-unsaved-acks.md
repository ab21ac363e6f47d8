# Bug 647: `ApiServer::shutdown` succeeded although acks were lost

**Found by.** A model that tested the embedded API.

**How it showed.** With the storage nodes down, an ack and the shutdown succeeded, and the next process got the messages again.

**Cause.** It dropped `UnsavedAcks` for the sake of `listcast node`, whose clients get close frames. An embedding program gets none.

**Fix.** It returns the result of `Node::shutdown`. Only `listcast node` ignores that error.

**Cost.** An embedding program also gets the error for the unsaved acks of an API client.

**Test.** `shutdown_of_the_api_server_reports_an_unsaved_ack` in crates/cli.
