# Bug 517: Sends were refused while history could give way

**Found by.** A model that tested the features of groups.

**How it showed.** Under a quota of 64 MiB, a backlog of 19 MiB was refused beside 39 MiB of history. In another case one owed message kept all
history of its span, and `max_bytes` refused every send.

**Cause.** Each shard could keep as much history as the whole disk had free, and an idle shard shrank only at its ticks. `iter_releasable_history`
skipped a span whose first message was owed.

**Fix.** Once a second while space is scarce, the host makes every shard that it leads drop its part of what the live data exceeds two thirds of the
disk by. No share is reached before four fifths. The releasable history is now the complement of the owed ranges, and includes a compact group's
removals.

**Other options.** A rule on the used space alone would drop all history each time, because dropped rows count until their compaction.

**Cost.** Histories keep less of a scarce disk. A burst that fills it from three quarters to four fifths before a compaction has run can still be
refused briefly.

**Test.** `history_of_other_groups_gives_way_before_a_backlog_is_refused` and `history_after_an_owed_message_gives_way` in crates/shard.
