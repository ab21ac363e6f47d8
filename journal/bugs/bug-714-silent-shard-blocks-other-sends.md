# Bug 714: One unavailable shard blocked a client's sends to the others

**Found by.** A model that tested the clients, commands and examples.

**How it showed.** Behind 3,000 sends of 4 KiB, a send to a healthy shard timed out.

**Cause.** The libraries stopped writing at 12 MiB of unanswered calls, to stay below the node's refusal. That held back every later call.

**Fix.** The limit only holds back the latest run of calls to one group. A call to another group releases all before it, and the node refuses the excess for a silent shard.

**Rejected.** A limit per group. It would write calls out of the order of their session counters, and a client does not know which groups share a shard.

**Cost.** A pipeline over several groups that has over 16 MiB for a shard which is silent for 2 s now gets `overloaded`, where it waited.

**Test.** `test_unanswered_sends_to_one_group_do_not_hold_back_another` in sdk/conformance.
