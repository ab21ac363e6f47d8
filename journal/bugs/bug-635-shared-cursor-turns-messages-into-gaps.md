# Bug 635: A wrong cursor of a shared subscriber turned later messages into gaps

**Found by.** A model that tested the fix of bug 125.

**How it showed.** A shared subscription with the cursor 1000 in an empty group succeeded. From then on, the messages up to 1000 reached every subscriber of that peer as `lost` gaps.

**Cause.** A regression of [125's fix](bug-125-shared-worker-skips-after-restore.md), which took such a cursor for proof of a restore.

**Fix.** A client's input proves nothing. Unless a loss is known, a shared cursor beyond the last sequence ends that subscriber with `invalid_request`, and no other. It is checked only if the controllers have started a
generation since the peer's last subscription, and has no effect otherwise.

**Cost.** A worker whose own node was restored gets that error instead of a gap, as an unshared subscriber does.

**Test.** `read_position_beyond_the_last_message_ends_only_its_subscriber` in crates/member.
