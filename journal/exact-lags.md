# Exact lags and backlog holders

## Problem

Three figures of `group show` and the dashboard were wrong:

- In a compact group, the lag was the number of sends since the cursor, capped at the group's size. Members that were owed 60 values and one value both showed 100.
- Former members that had been archived were not named as holders, although they retained every message.
- The dashboard had only a bound for the 17th laggard. `absent_member_count` counted the archived members, and listing the members restores them, so the dashboard's own request turned 1,501 into 0.

## Decision

One function counts the stored messages that a recipient is owed (`state/group/lag.rs`), for the holders and for each listed member. For a compact group it searches one sorted copy of the stored sequences.
Counting a range of the map for each member would take 200,000 times 200,000 steps at the limits.

`absent_member_count` adds the members in memory that are down and have missed a message, so archiving does not change it.

`group show` and the dashboard use the `backlog` operation, which restores archived peers. The plain `show` operation still does not: programs call it in loops, and each restore is a log entry.

## Tests

`crates/shard/tests/host/lag.rs`.
