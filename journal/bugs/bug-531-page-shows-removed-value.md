# Bug 531: A compact group's page showed a removed value without its removal

**Found by.** A model that tested the features of groups.

**How it showed.** A former member was still owed a value that had since been removed. A current member's page of messages had that value, so a replay of the pages restored the key.

**Cause.** `iter_readable` omitted replaced values only before the reader's join. The removal was gone, because everybody had acknowledged it.

**Fix.** A member's pages omit all replaced values. An admin still reads all that is retained, as the manual promises. Deliveries to former members do not change.

**Cost.** One lookup per message of a compact group's page.

**Test.** `page_omits_a_removed_value_that_a_former_member_is_owed` in crates/shard.
