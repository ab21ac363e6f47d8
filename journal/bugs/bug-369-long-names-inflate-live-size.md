# Bug 369: Names of different lengths made histories shrink far below two thirds

**Found by.** A model that attacked the fix of bug 340, which caused it.

**How it showed.** 200 groups with long names got large messages, and 10,000 with short names got short ones. At three quarters full, 27 to 56% of each history was dropped instead of 11%.

**Cause.** The size of a segment's keys was their number times the mean length of its samples. Samples are spread by bytes, so they had the long names, while most keys were short.

**Fix.** The replicated state gives two upper bounds: one key per message, and one key per group and segment, each with the group's own name. The estimate is at most the lower one.
The finder's script now keeps 83 and 88%. With the lengths swapped, where the estimate is too low, it kept 83%, and no send was refused.

**Rejected.** The exact size is known only while a segment is written, so it would need a field in the segment's index.

**Cost.** One multiplication per change of a group. The size is still an estimate: both bounds are loose if there are many segments, and a long name has many short messages. [Bug 380](bug-380-mixed-names-still-inflate-live-size.md) added a measured bound.

**Test.** `long_name_of_another_group_does_not_count_toward_short_messages` in crates/shard/tests/host/quotas.rs; `long_sampled_keys_add_at_most_the_keys_of_the_rows` in crates/storage.
