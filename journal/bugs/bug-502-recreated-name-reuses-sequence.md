# Bug 502: A recreated name reused a sequence

**Found by.** A model that tested the features of groups, and one that followed up its leads.

**How it showed.** Two peers created one name at about the same time, on a disk that was three quarters full or as the last deleted name expired. Two
sends got one sequence, and a member with a stored cursor skipped the second.

**Cause.** The first creation was reading the name's row. The shard then had no rows of deleted names, so the second creation, a send and a deletion
passed without that read, and the first creation used its stale result.

**Fix.** Every creation discards the lookup of its name's row, and the calls that waited for it start again. Only a creation can lead to a new row.

**Cost.** None.

**Test.** `create_does_not_use_a_read_that_another_create_of_the_name_has_overtaken` in crates/shard.
