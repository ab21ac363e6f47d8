# Bug 763: A shared worker's messages repeat after a disconnect of over 2 s

**Found by.** A model that compared the manual's caveat with the rule that a group moves only after its holder's acks.

**How it showed.** Another worker got the messages that the disconnected one had not yet acknowledged to the node. After a restart of a proxy, the first worker to return got those of all others.

**Cause.** The node kept a disconnected worker's groups for 2 s, whether or not any worker could reach it.

**Fix, if all workers are disconnected.** The 2 s count only while another worker is subscribed. An outage of the path or of the node may now have any length.

**No fix is possible if only one is.** Take a worker that has been sent a message, and whose connection then ends. In one run it was killed before it handled the message, so another worker must get that.
In another run it has handled the message and cannot reach the node, so no worker may get it. The node has the same inputs in both until the worker returns, which in the first run is never.
Whenever it moves the group, a longer disconnect repeats the message, and if it never does, one killed worker stops its groups for good. Only a record at the effect tells the runs apart, which is the manual's recipe for exactly-once effects.

**Rejected.** A longer time, such as a release's 60 s. It has the same limit, and every killed worker would stop its groups for that long. A silent network failure already gets the heartbeat's timeout in addition.

**Cost.** The first worker that starts after the last one was killed waits 2 s for that one's groups, however late it starts.

**Test.** `groups_wait_for_their_holder_while_no_other_worker_is_subscribed` in crates/connection. The rest is entry 763 of tests/known_bugs/scripts.toml, which is expected to fail.
