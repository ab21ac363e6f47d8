# Bug 518: A compact group without keys said that it had 200,000

**Found by.** A model that tested the features of groups.

**How it showed.** 200,000 keys were written and removed while a member was offline. The next new key was refused.

**Cause.** The limit counted the removals that were still owed, because the record stores their keys.

**Fix.** Only values count. When the record would hold more than 200,000 keys, the oldest removal loses its key there, and is still delivered. So that
the record stays bounded, a compact group retains at most 1,000,000 messages, and says so when it refuses one more.

**Cost.** A lagging member may get such a removal although a later value follows. Replaced values that former members are owed had no limit, and now
count toward the million.

**Test.** `removals_that_are_owed_do_not_count_as_keys` in crates/shard.
