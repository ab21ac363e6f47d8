# Bug 532: Setting a removed key again exceeded `max_bytes`

**Found by.** A model that tested the features of groups.

**How it showed.** A compact group with a history and `max_bytes` of 1,000 retained 1,220 bytes.

**Cause.** `make_room` subtracted the removal that the send replaces, and then dropped the same removal as history.

**Fix.** If that message has been dropped, the room is computed again without it.

**Cost.** None.

**Test.** `replaced_removal_in_the_history_makes_room_only_once` in crates/shard.
