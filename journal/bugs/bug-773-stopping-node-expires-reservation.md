# Bug 773: A stopping node expired the reservation of a worker that it refused

**Found by.** A model that tested the client libraries and commands.

**How it showed.** A worker's connection broke while all nodes stopped. After the restart, another worker got its running message.

**Cause.** A reservation's 2 s counted while another worker was subscribed, although none can get a group during a stop.

**Fix.** They do not count during a stop.

**Test.** `reservation_does_not_expire_while_the_node_stops` in crates/connection.
