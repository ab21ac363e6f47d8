# 906: A skipped range covered the messages of a deleted group

**How it showed.** In a simulated seed, three members got `long_absence` after a power loss of all hosts, although nothing was lost.

**Cause.** A deleted group that is back in memory for an archived recipient knows only that recipient's last sequence. Its status gave every other peer a skipped range from there on.
A repeated ack of a later message then looked like the position of an undone one.

**Fix.** A peer without a record gets the same status as if the group were not in memory.

**Test.** `skip_gives_no_notice_for_the_messages_of_a_deleted_group_with_an_archived_recipient` in the simulator fails without the fix.
