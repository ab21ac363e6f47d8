# Bug 433: A peer whose archived row was lost got no notice

**Found by.** A model that read the code for restores and rollbacks. It was shown in a test of the shard, not on real processes.

**How it showed.** If no replica had the row of an archived member, as after a forced recovery, the peer lost its membership and its gap without any event, and `member_count` still counted it.

**Cause.** `Entry::DropLocators` only removed the locators. The peer's ID is in the lost row, and a notice needs it.

**Fix.** The filter of folded notices now uses the 29 bits of a peer's hash that a locator has, and a dropped locator sets its bits. The peer gets `long_absence`, and lists its groups. The group stops counting a lost member.

**Cost.** 32 KiB in the shard's header after such a loss, and the filter's needless notices. If the page's address fits two groups, both keep their counts. The filter is new in storage version 3.

**Test.** `member_whose_archived_row_is_lost_gets_a_notice_and_is_no_longer_counted` in crates/shard.
