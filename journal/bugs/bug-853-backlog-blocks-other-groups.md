# 853: One group's backlog stopped a member's other groups

**Who found it.** A model that attacked the fix of [bug 842](bug-842-small-site-never-catches-up.md), which caused it.

**How it showed.** A member behind 12 Mbit/s restarted with 60 MB in one group. 25 of its 40 other groups delivered nothing for 15 to 30 s, and in another run for as long as the backlog lasted. Nothing was lost.

**Cause.** While fetches yielded, a group kept its turn for as long as its backlog shrank. Any other group that lacked one message waited behind it.

**Fix.** A group keeps its turn only if four more such answers end its backlog. The script's longest stall is then 2 s, in two runs, and the script of 842 still passes. The fix of [bug 857](bug-857-many-backlogs-block-other-groups.md) has replaced this one.

**Cost.** Several long backlogs advance together, so each buffers its multicasts for longer.

**Test.** `long_backlog_that_yields_to_multicasts_takes_turns_with_other_groups` in `crates/member/tests/inbox/fetches.rs`.
