# 1440: An undone leave gave no notice while its ack was unconfirmed

**Found by** a tester, a model, on real nodes, as the rest of [1414](bug-1414-undone-leave-without-notice.md).

**Cause.** Only the leaves of removed groups were compared with a new status. One of a group that the node still had was replaced silently.

**Fix.** The first status after a skip is also compared with the ended intervals that it replaces.

**Test.** `undone_leave_whose_ack_is_not_confirmed_gives_a_notice` in crates/member.

**Cost.** None.
