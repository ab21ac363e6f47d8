# Bug 240: After an upgrade from 0.1.0, the receipts of an owed message were refused

**Found by.** A model that tested the fixes of groups and upgrades.

**How it showed.** Under 0.1.0, a group's only member was removed while it was owed a message. After the upgrade, the receipts of that message said that the group has no such sequence.

**Cause.** The conversion [assumes a deletion](bug-210-upgrade-exposes-predecessor.md) there, and the fix of [bug 514](bug-514-receipts-after-recreation.md) refuses the receipts of a predecessor's messages.

**Fix.** A predecessor that is only assumed refuses no receipts. The converted group has all its recipients, so the answer is right for the message in either case.

**Cost.** If 0.1.0 really had deleted the group, the receipts name its former members that are still owed the message, as they did under 11f5469. The payloads stay protected.

**Test.** `receipts_cover_the_messages_from_before_a_possible_deletion` in crates/shard.
