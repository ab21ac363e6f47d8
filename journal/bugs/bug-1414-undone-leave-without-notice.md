# 1414: A member whose leave was undone got messages without a notice

**Found by** a tester, a model, on real nodes.

**How it showed.** After a start from old disks, a member that had left got new messages without `joined`, and no gap for the undone ones.

**Cause.** A node forgets a group once its leave is confirmed, and the shard knows nothing of the lost history. The next multicast looked like that of an idle membership.

**Fix.** The node remembers the position of its latest leaves, and infers no membership from a multicast of such a group. A status from after a skip whose interval spans that position raises `long_absence`, and the position gives the `lost` gap as a cursor does.

**Rejected.** `long_absence` for all peers after every skip would follow each power loss. The watermarks of removed groups share 4,096 buckets, and would give false notices.

**Test.** `test_member_is_notified_of_undone_messages_and_of_its_undone_leave` in tests/durability/test_undone_histories.py, and `undone_leave_gives_a_notice_and_a_lost_gap_and_a_kept_one_gives_neither` in crates/member.

**Cost.** About 25 bytes per remembered leave, and at most 0.8 MB (calculated).

**Limit.** Like its acks, a node's leaves end with its process.
