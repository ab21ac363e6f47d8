# Bug 703: An orderly restart of the node made shared workers handle messages twice

**Found by.** A model that tested the clients, commands and examples.

**How it showed.** Up to 29 of 900 messages reached both workers in three restarts.

**Cause.** Acks that waited in a client were not sent before the stop, and the first worker to reconnect got all groups from the older acks.

**Fix.** A node that stops first asks each worker to release its groups, which the libraries answer after their acks. A worker that loses its connection keeps its groups for 2 s. The libraries answer every release within 60 s, even if a handler never acknowledges.

**Rejected.** Letting a worker claim its groups in the cursors of its next `subscribe`. The node would have to delay all deliveries after each start.

**Cost.** A stop waits up to 7 s for running handlers. The messages of slower ones can repeat, as after a crash of the node.

**Test.** `test_orderly_stop_of_the_node_saves_the_acks_of_shared_workers` in sdk/conformance.
